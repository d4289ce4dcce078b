# A tenant at its quota couldn't commit offsets in a transaction
<!-- index: Bills and quotas | every pending offset counted as growth -->

**Found by** an independent test of transactions. An exactly-once pipeline got `POLICY_VIOLATION` for offsets that a plain commit could still replace.

**Cause.** A pending offset lies beside the stored one until its transaction ends, and `Admission` charged all of it against `group-bytes`.

**Fix.** Only what will stay counts as growth. The pending copies come out of the allowance for upkeep, as a rebalance's records do, so they are still bounded.

**Test.** `TransactionalOffsetsTest.aTenantAtItsQuota…`.

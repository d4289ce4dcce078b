# A cap on retention deleted compacted topics' last values
<!-- index: Storage | the full-disk runbook's cap emptied Kafka Connect's tables -->

**Found by** an independent test of clients. After the runbook's `tenant quota '*' retention-ms=…`, Connect's topic kept none of its four keys, and Connect came back with no connectors.

**Cause.** `RetentionLimits` applied a tenant's cap whatever the policy, on purpose, so that no tenant could escape it. But a table's keys are wanted however old they are, and the promise that a last value stays had no such exception.

**Fix.** The cap doesn't apply to a topic whose policy is only `compact`. The price is that such topics are bounded by `stored-bytes` alone, which refuses writes and deletes nothing.

**Test.** `CompactionTest.aTenantsCapOnRetentionTakesNoLastValue…`, which replaces one that demanded the opposite.

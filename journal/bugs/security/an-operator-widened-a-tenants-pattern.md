# An operator's member widened a tenant's pattern
<!-- index: Consumer groups and queues | members with the same pattern share one result, which could have an operator's rights -->

**Found by** an independent test of clients, by reading.

**How it showed.** An operator joined a tenant's `consumer` group with the tenant's own pattern. At the next match, the tenant's member was assigned another tenant's partitions. It couldn't read them, but learnt their topic's id.

**Cause.** The library keeps one result for each pattern, and it was matched with the rights of whoever last sent a heartbeat with it.

**Fix.** `PatternSubscribers` uses an operator's rights only if every member with that pattern is known to be an operator's. After a failover it waits to hear from them.
A tenant's member that asks for a pattern whose result already has others' topics gets `TOPIC_AUTHORIZATION_FAILED`, and a match that is under way is made again.

**Not chosen.** Matching every pattern within its group's tenant needs no memory, but would empty an operator's mirror of all tenants.

**Tests.** `PatternRightsTest.anOperatorWithTheSamePattern…` and `aTenantCannotShare…`.

# An operator's member widened a tenant's pattern
<!-- index: Consumer groups and queues | members with the same pattern share one result, which could have an operator's rights -->

**Found by** an independent test of clients, by reading.

**How it showed.** An operator joined a tenant's `consumer` group with the tenant's own pattern. At the next match, the tenant's member was assigned another tenant's partitions. It couldn't read them, but learnt their topic's id.

**Cause.** The library keeps one result for each pattern, and it was matched with the rights of whoever last sent a heartbeat with it.

**First fix.** A shared pattern was matched with the tenant's rights, and a tenant's member that came second was refused. Another independent test then showed the same cause between two logins of one tenant: the owner's member lost a topic, which nobody read.

**Fix.** A member whose rights differ from those of its pattern's holder is given a variant of it, with a part that is repeated no times (`PatternSubscribers`). Describing the group shows the original.
Variants count as patterns, so a tenant's logins get them only while the group has under eight. Beyond that they share one result, as in Kafka. An operator never shares with a tenant.

**Not chosen.** Matching every pattern within its group's tenant needs no memory, but would empty an operator's mirror of all tenants.

**Test.** `PatternRightsTest.membersWithTheSamePattern…`.

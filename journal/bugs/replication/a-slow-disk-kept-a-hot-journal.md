# A node with a slow disk kept a hot journal for good
<!-- index: Replication and health | it now gives the journal up after 20 s -->

**Found by** a review of the paths by which a leader can change.

**Cause.** A node with `slow_writes` kept the hot journals that had fragile writers, since those might be all that made it slow, and a change of leader could harm them. Their writes then stayed slow until an operator acted.

**Fix.** It keeps them for 20 s, in which its other journals and hot partitions leave. If its own flushes are still far slower than other nodes' then, the load is not the cause, for its followers store the same bytes promptly. A node that is demoted for its disk
now also [forwards](../producers/overlapping-writes-are-forwarded.md) fragile writers' batches. Giving the journal up at once would have had a passing overload change its leader.

At first any node that stayed demoted lost the journal. `FragileTenantsTest` showed that this also took it from one whose link its own tenants filled, so nodes now report how long they take to flush.

**Cost.** One field of `Vitals`. Idempotent kafkajs meets one change of leader, as it does in that node's quiet journals.

**Test.** `NodeHealthTest.aNodeThatStaysSlowWithoutItsOtherJournals…`.

# A write that an old leader held was overtaken
<!-- index: Producers | a rolling restart reordered Java without idempotence, since a former leader waited for its own forwarders and left that request out of its backlog -->

**Found** by an independent test of load control, in 0.4.0 too.

**How it showed.** Java's producer without idempotence wrote to 80 partitions through rolling restarts, with commits of 40 ms. Seven stops of twelve reordered some messages. A cluster's first stop never did.

**Cause.** A connection's first write to a partition in an epoch waits for the nodes that have lately forwarded to the topic. That request is left out of the node's backlog, or two nodes could wait for each other.
A node that had just *lost* the partition also saw a new epoch, and waited. So it told the new leader that it had answered everything, and forwarded the write after later ones were stored.

**Fix.** Only the partition's leader waits (`ForwarderWaits`). The test that found the bug then saw no stop of eleven reorder.

**Tried first,** in [this patch](a-held-write-was-overtaken.patch): keep the wait, but count the request in the backlog unless all its partitions stay here. Nodes then seem to have waited for each other. Writes took up to 12 s, and three stops of nine still reordered.

**Cost.** A client may find a node that has already passed the partition on again, while the leader before that is still forwarding. Its write no longer waits for that one. By reading, that takes two changes of leader within one round of forwarding.

**Test.** `OverlappingWriteTest.itWaitsEvenIfTheOldLeaderHasLatelyHadAForwarderOfItsOwn`, which failed without the fix.

# An offset expires under an open transaction
<!-- index: Consumer groups and queues | open: after the abort, the group has no offset -->

**Found by** an independent test of clients and connectors.

**How it showed.** A group's offset was due to expire, and a transaction had a new one pending. The ten-minute check removed the offset and the group. After the abort
the group had no offset. Kafka spared both.

**Cause.** `PendingOffsets` are kept beside Kafka's coordinator library, which knows nothing of them, and `HostedShard` lets the library's expiry pass unchecked.

**Open.** No fix has been tried. The expiry's tombstones would have to leave out each partition with a pending offset, and its group.

**Test.** `GroupTimeTest.anOffsetDoesNotExpireWhileATransaction…` is expected to fail. It passes a minute before the offset is due.

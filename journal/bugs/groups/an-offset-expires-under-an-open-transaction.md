# An offset expires under an open transaction
<!-- index: Consumer groups and queues | after the abort, the group had no offset -->

**Found by** an independent test of clients and connectors.

**How it showed.** A group's offset was due to expire, and a transaction had a new one pending. The ten-minute check removed the offset and the group. After the abort
the group had no offset. Kafka spared both.

**Cause.** `PendingOffsets` are kept beside Kafka's coordinator library, which knows nothing of them, and `HostedShard` let the library's expiry pass unchecked.

**Fix.** The expiry's tombstones pass through `ShardTransactions.withoutPending`, which leaves out each partition with a pending offset, and its group. After an abort the offset
expires at the next check, as in Kafka.

**Test.** `GroupTimeTest.anOffsetDoesNotExpireWhileATransaction…`.

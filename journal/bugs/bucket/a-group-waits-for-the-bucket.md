# In an outage of the bucket, a group doesn't get its local messages
<!-- index: Storage | the end of an epoch is looked for on the disk first -->

**Found by** an independent test of the bucket. After a rolling restart, with the bucket down, a Java group got 0 of 100 fresh messages.

**Cause.** A consumer asks where its committed offset's epoch ended before it reads. That search began at the partition's start, and so in the bucket's map.

**Fix.** It begins at the first local message if that one, or the last evicted one, is of that epoch or an earlier one. The last evicted one's epoch is kept in memory whenever the partition's own numbers show it,
as they do for one that went idle.

That still needed the bucket if the epoch ended exactly at the first local message, after a restart, and for every search by time. Answering "no later than the local start" would have
let the group go on, but the answer is promised to be exact. So from cluster version 2, an entry before each eviction gives the last epoch and the highest timestamp of what goes (`EvictedSpan`).

**Cost.** 44 bytes of log for each piece in an eviction, and 32 bytes of state for each tiered piece.

**What remains.** Nothing but the bucket knows those two numbers of what was evicted before version 2, or restored. The epoch is known again at the piece's next eviction, and the timestamp once those messages have expired.

**Tests.** `EvictionTest.aGroupFindsWhereItsLastEpochEndedWithoutTheBucket`, `…EvenAfterAnotherRestart` and `aSearchForTheTimeOfALocalMessage…`.

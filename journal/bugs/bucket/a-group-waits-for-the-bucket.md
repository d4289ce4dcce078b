# In an outage of the bucket, a group doesn't get its local messages
<!-- index: Storage | the end of an epoch is looked for on the disk first -->

**Found by** an independent test of the bucket. After a rolling restart, with the bucket down, a Java group got 0 of 100 fresh messages.

**Cause.** A consumer asks where its committed offset's epoch ended before it reads. That search began at the partition's start, and so in the bucket's map.

**Fix.** It begins at the first local message if that one, or the last evicted one, is of that epoch or an earlier one. The last evicted one's epoch is kept in memory whenever the partition's own numbers show it,
as they do for one that went idle.

**What remains.** The bucket is still needed if the epoch ends exactly at the first local message, and that was written before the eviction or the node's last start. Answering "no later than the local start" would
let the group go on, but the answer is promised to be exact. Storing the epoch with each eviction needs new fields in an entry and in checkpoints.

**Test.** `EvictionTest.aGroupFindsWhereItsLastEpochEndedWithoutTheBucket`.

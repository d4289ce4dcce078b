# A restore passes over the backups of a node whose clock was ahead
<!-- index: Storage | the latest rests on no clock, and times are checked against the bucket's -->

**Found by** an independent test of the bucket. With one clock 40 s ahead, 924 of 2,568 messages from before the stated time were missing.

**Cause.** "The latest" meant "before the restoring node's now".

**Fix.** Without `--as-of` the newest names are taken, and they sort by epoch and position. That alone would leave the stated time up to two periods late, whenever the fast node's journal is the furthest behind.
So a node also reads the bucket's clock from the `Date` of its answers (`StoreClock`). A backup is named by the later of the two clocks, and vouches by the earlier.

Asking other nodes for their time would have needed a message, and fails when they share a wrong source. Trusting only the bucket's clock fails when that is the wrong one.

**Cost.** While the clocks differ, the stated time is early by the difference. 0.2.0's backups have one clock's times, which are [checked against the bucket's](a-restore-took-doubt-for-expiry.md).

**Tests.** `RestorePlanTest.theLatestBackupsOfANodeWhoseClockIsAheadAreRestoredAndTheStatedTimeIsTrue`, and `StoreClockTest`.

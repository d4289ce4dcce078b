# A partition that had moved often was cleaned with nothing spared
<!-- index: Storage | at 32 pieces, a cleaning took messages that were seconds old -->

**Found by** an independent test of clients. After 31 moves, a consumer a few seconds behind saw 1 of a key's 100 newest changes.

**Cause.** Only cleaning frees a compacted partition's pieces, so at half the limit `CleaningRules` dropped the 15 minutes that it otherwise spares.

**Fix.** Crowding still waives the ratio and the deadlines, but no longer what is spared. The price: a partition that moves 63 times within that time is refused further moves until its oldest pieces have aged.

**Test.** `CompactionTest.aPartitionThatHasMovedOften…`. `aPartitionThatKeepsMoving…` now spares two seconds, and has a ratio that only crowding overrides.

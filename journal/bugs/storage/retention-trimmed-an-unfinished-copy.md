# Retention trimmed an unfinished copy, so cleaning went round for ever
<!-- index: Storage | A copy that wasn't sealed yet passed for an open partition -->

Seeds 10010197 and 10011280 of the simulator found it: a partition was rewritten every other second, and never cleaned.

**Cause.** Retention spared sealed pieces, but a cleaned copy is sealed only at its swap. One that outgrew `retention.bytes` while it was written was trimmed, and the swap then rightly did nothing.
Usually the partition is trimmed first. Here a dying message held it above its limit.

**Fix.** No copy is due by itself (`RetentionSchedule`). Nothing was lost.

**Test.** `CompactedQueueTest.aPartitionIsCleanedThough…`.

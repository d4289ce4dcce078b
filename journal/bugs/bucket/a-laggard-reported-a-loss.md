# A replica that was behind reported messages as lost from the bucket
<!-- index: Storage | it had evicted ahead of its own map, and took that for a hole -->

**Found by** the fault campaign with all features on the same partitions. Ten seconds after a minute's pause, a node logged "Messages that should be in the bucket can't be read: the map of the bucket doesn't list offset 2513".

**Cause.** A replica that waits to catch up frees what its leader has evicted, before its own map lists those objects. A read there fails, retriably, which is right. But it was counted and reported as a loss.
The path was found by reading, and the test below takes it. That the logged case took the same one is an inference.

**Fix.** Only offsets that the replica's own state has evicted raise the alarm. After an accepted loss the leader commits its early evictions, so a real hole is still reported.

**Test.** `TierReaderTest.aReplicaThatHasEvictedAheadOfItsState…`.

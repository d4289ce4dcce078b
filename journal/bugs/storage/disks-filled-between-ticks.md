# Disks that filled between two ticks refused writes
<!-- index: Storage | the first write that finds them full now looks for room itself -->

**Found by** an independent test of full disks. With two of five full, a steady writer was refused 11 and 6 times in two runs, though other journals had room.

**Cause.** `WaitForRoom` decided at each tick whether writes may wait, from the headroom at that tick. The refusal went by the present headroom, which a follower's acknowledgement changes at any time.

The same mistake had a second form. One full follower refuses writes until the controller has dropped it. On three nodes no other journal avoids that disk, so those writes never waited.

**Fix.** The first write in a tick that finds the disks full looks for room. Two in-sync members with room count as room too. Looking at every write would go through all journals for each refusal of a full cluster.

**Tests.** `FullNodesTest.twoDisksThatFillUnderASteadyWriter…` and `oneDiskOfThreeThatFills…`.

**Left.** If no journal avoids the full disks, a write must wait for a new replica, and is refused meanwhile. With all three full, [that begins only after a minute](two-full-replicas.md).

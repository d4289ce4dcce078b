# Very slow disks prevent the controllers' failover
<!-- index: The controller | open: with flushes of over a second everywhere, writes stop until the disks recover -->

**Found by** an independent test of the core, with disk faults.

**How it showed.** Every flush on three nodes took 1.1 s, and writes took 2.6 s. Then the active controller's node was killed. No partition took a write in the next 40 s, and all did within 1.2 s of the
disks' recovery. Flushes of 400, 500, 700 and 900 ms gave pauses of 6.4, 7.9, 11.0 and 18.6 s, in one run each.

**Likely cause,** from reading. A vote needs flushes, but `RatisSettings` fixes an election's timeout at 700 to 1,000 ms, with no back-off. So each election is given up before its votes arrive.

**Open.** No fix has been tried. A timeout that grows with each failed election would leave ordinary failovers as fast as they are.

**Test.** `SlowDisksTest` is expected to fail. It passes with flushes of 100 ms, and without the kill. It uses real nodes, since the simulator has no Ratis.

# A full link excused a slow disk
<!-- index: The controller | links filled behind the disk, and each such second put off the demotion -->

**Found by** `bin/failover peak --rate 190000`, with flushes of 100 ms on one of six nodes. Four seconds of evidence should demote it, but it took six or seven in five of seven trials.

**Wrong guesses.** We suspected the allowance for a new process, and then that the load had seemed to rise. A log of each second's signs showed a clear one every time, and a load that had fallen by a third.

**Cause.** Some of the node's links were reported full meanwhile; we didn't trace why. A node on a full link is excused, since slowness that comes with load would follow that load elsewhere.
Each excused second also takes a quarter from the evidence.

**Fix.** `HealthTable` no longer counts a full link for a node whose own flushes are far slower than the others'. More load than the node has borne still excuses it.

One cluster had a switch patched in, and the two took turns, with 8 s of slow flushes on one node at a time:

| | seconds of signs until the demotion | longest wait, s |
|---|---|---|
| Before | 4, 7, 7 | 4.1, 6.0, 6.8 |
| After | 4, 4, 4 | 4.1, 3.3, 3.7 |

Quiet tenants' p99 is still about 420 ms until then. Test: `SaturationTest.aFullLinkDoesNotExcuseASlowDisk`.

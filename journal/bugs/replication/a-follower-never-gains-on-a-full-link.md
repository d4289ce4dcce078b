# Open: a follower never gains on a full link
<!-- index: Replication and failover | open; it gets the same share of the link as the follower that is in sync -->

**Found by** an independent test of health, with three nodes and producers that filled the leader's link of 40 Mbit/s.

**How it shows.** After a clean restart or a pause of 3 s, the follower stayed unready for all of 90 s, in 3 runs of 3. It recovered when the producers stopped.
Release 0.2.0 did the same after a restart, but not after a pause, in one run each.

**Cause,** by reading. `JoinGate` makes commits wait only for a follower within 500 ms of the committed end. One that is further behind is sent entries as fast as new ones commit, so it stays as far behind.

**Open.** No fix has been tried. Commits would have to slow down while a follower isn't gaining.

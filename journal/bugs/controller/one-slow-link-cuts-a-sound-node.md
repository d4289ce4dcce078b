# One slow link cut a sound node's share
<!-- index: The controller | absence from any one in-sync set counted as the worst lateness -->

**Found by** a review of the design, and shown on real nodes by an independent test of its leads.

**How it showed.** The hot lane from one node to one other was 0.4 s slow. The receiver kept up with every other leader, but was cut to 12% in 15 s.

**Cause.** `CapacityTable` scored each second outside any hot in-sync set as the worst lateness, whatever the measured delays. So the hold that `JoinGate` imposes was evidence against the node too.
While it was in the set, its delays for all leaders were pooled, so the one slow link outweighed the rest.

**Fix.** Absence is no evidence. A leader goes on timing a follower that it has dropped, and two leaders must find a follower late. A leader that has a late follower of its own isn't blamed for its commits.

**Test.** `SoundNodesTest.aFollowerThatOneLeaderKeepsDropping…`. The test after it shows that a follower whom all its leaders drop is still cut.

**Cost.** The cut used to move the partition off the slow link, and so gave it a third copy again. It now stays, with two, as it does when the link is broken.

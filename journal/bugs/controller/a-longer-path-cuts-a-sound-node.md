# A longer path cut a sound node's share for good
<!-- index: The controller | a follower's delay was measured from the best that it had ever had -->

**Found by** a review of the design, and shown on real nodes by an independent test of its leads.

**How it showed.** One of four nodes' paths went from 1 ms to 8 ms each way. It stayed in sync everywhere, yet its share fell to 5% in 100 s, and hadn't risen after 150 s. The same paths from the start cut nothing.

**Cause.** `FollowerDelays` took off each delay the least that the follower had had since the leader's process began. After a change of route, the difference passed for a queue that no relief shortened.
A leader's own commits had no allowance for distance at all. So in a larger cluster, whose median leader has no far follower, the far node would be late as a leader too.

**Fix.** Distance is the least delay of the last second or two. The leader also takes its followers' distance off the commits that it reports, weighted by each journal's entries.
That waits for cluster version 4, since nodes of earlier releases would look later than the rest.

**Test.** `SoundNodesTest.aNodeWhosePathsGrowLongerKeepsItsShareAndSoDoItsNeighbours`, on 4 and 12 nodes.

**Cost.** A queue that never shortens in two seconds, for any of a leader's journals, counts only by how much it varies. A path that grows by some tens of milliseconds is still a fault, and demotes its node.

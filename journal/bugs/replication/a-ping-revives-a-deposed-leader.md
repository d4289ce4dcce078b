# A ping revived a deposed leader
<!-- index: Replication and health | a node that nobody could dial kept a producer for 16 s -->

**Found by** `FaultTest`'s HALF_REACHABLE case, once.

**Cause,** from that run's logs. The node was fenced, heard no controller, and stood down from its journals. The controller then handed over to one whose old connection still reached the node.
Its pings made the node serve again for 3 s, until the metadata that they announced was overdue, and standing down took another 2.3 s.
By then the node had probably begun to space out its disconnections, and one producer stayed for 5 s more.

**Fix.** The silence before a ping counts towards those 3 s. So a node that has been out of touch serves again only once it has caught up.

**Cost.** It returns one round trip later.

**Test.** `PingAfterASilenceTest`.

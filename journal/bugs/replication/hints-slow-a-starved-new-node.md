# Hints to the scheduler slowed a starved new node
<!-- index: Replication and health | a campaign that cuts the controller's peer port went from about 7.5 s to about 10 -->

**Found by** `FaultTest`, whose hot writes waited 12.2 s at a cut of the controller's peer port.

**Cause.** The failover takes about 5.5 s in every build. But five new JVMs on four cores acknowledge so slowly that hot producers are behind before the fault, and gain little after it.
Since 0.2.0, a starved node had begun to give its hints to the scheduler, and to measure freezes and full links.

Eight campaigns ran side by side, on four cores each:

| build | longest wait in each run, s |
|---|---|
| 0.2.0 | 8.6, 7.7, 6.6, 6.7, 7.3, 8.2 |
| With all three | 10.2, 9.5, 9.8, 8.5, 7.4, 9.9 |
| The same, and the optimising compiler at `nice` 10 | 10.7, 10.0, 10.1, 8.4, 10.0, 8.9 |
| Without measuring freezes | 13.7 |
| **Without the hints** | 9.2, 7.2, 10.0 |
| Without any of the three | 8.1, 8.2 |

**Fix.** Hints are given only while the node works in rounds, as in 0.2.0.

**What is left.** These runs are too few to show what that gains, and the margin is still thinner than 0.2.0's. The two meters stay, since they keep full links from reordering messages.
Next, try making them cheaper, and having a controller that reaches nobody hand over sooner than after 3.2 s.

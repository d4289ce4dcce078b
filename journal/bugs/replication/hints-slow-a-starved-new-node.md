# Hints to the scheduler slowed a starved new node
<!-- index: Replication and health | a campaign that cuts the controller's peer port went from about 7.5 s to about 10; it now takes 5 -->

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

These runs are too few to show what that gained, and the margin was still thinner than 0.2.0's. The two meters stay, since they keep full links from reordering messages.

**The second fix** went at the failover itself. In the logs, the cut controller handed over after 3.2 s, its successor led 0.4 s later and fenced it after another 0.9, and the takeovers took 0.6 s.

| option | verdict |
|---|---|
| **Hand over after 0.8 s if every other node has just fallen silent** | Built. The 3 s allow for a stall. But its own node answers and its followers answer in the quorum, so nobody is stalled. A mistake costs a change of controller, once a minute at most, and changes no leader |
| Let the successor use the silence that others saw | It does already, but for a last chance of 0.6 s. Without that, a mistaken handover would fence a sound node |
| **Ask the kernel about a link only once 64 KiB may be waiting in it** | Built. A quiet link now costs no system call. Its gain wasn't measured by itself |

Two campaigns ran side by side, on four cores each. The longest waits were 7.4 and 7.2 s before, and 4.8, 4.9 and 4.3 s after.

**Tests.** `ControllerOutOfReachTest.aControllerThatLosesItsPeerPortIsFenced…`, `SendBacklogTest.theKernelIsAsked…`.

**Three nodes keep the longer wait.** With the quick handover, `MisbehavingClientsTest` once saw the controller change under its hostile load. The logs were gone, so the cause is inferred: two busy engines were silent together for 0.8 s, while their voters ran.
The quick handover now takes three silent nodes. `BusyEnginesTest` shows the handover without that rule.

Two later runs of `MisbehavingClientsTest` logged each engine's silence, and bear the guess out. One engine was silent for 0.5 s or more at 35 of the controller's ticks, and for 0.7 s at most. Both others were once silent
together, for 0.7 and 0.5 s. That is close to the old 0.8 s, and far from the present 3 s. Ratis reported no pause and no late timer. The other suspect was `ElectionTimeout`, which only ever lengthens a timeout.

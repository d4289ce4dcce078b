# A straggler hid among starved nodes
<!-- index: Replication and health | a node that ran a third of the time was relieved after 80 s, and never demoted -->

**Found by** `FaultTest`'s STRAGGLING case, which failed now and then on four cores. Our runs of the old code passed, but came near both limits.

**Two causes.**

1. Relief came after 76 and 80 s, of the 100 allowed, though the node was five times as late as the others throughout. Loads are measured in ticks, and a straggler gets six a second.
   So it seemed to carry 1.7 times its load, and an overloaded node is given four times as long. With loads in real time, relief came after 30 s.
2. It was never demoted, so its hot writers fell up to 8.8 s behind, of the 10 allowed. On starved cores it isn't four times slower than the others, it is new, and its load had just risen.

**Fix.** No comparison can tell a freeze from overload, but the node can. When its ticks are late, a thread naps for a second, and subtracts the naps, its waits for a core, collections and the one longest pause (`FreezeMeter`).
Before that last allowance, the straggler measured 0.47 to 0.53, and starved nodes 0.02 at most. At first the verdict took 5 to 7.5 s, and the case still failed once on a full machine, with 10.2 s.
The meter now starts sooner, and the controller acts on its second report. In six runs on four cores the verdict then took 3.6 to 5.6 s, and writes waited 5.3 to 6.9 s.

**Tried.** The optimising compiler at `nice` 10: on three cores, the longest waits were 12.1 and 10.3 s with it, and 9.6 and 10.3 s without.

**Left.** The case has little margin. Cold JVMs put the hot producer 2 s behind before any fault, or 5 s on three cores, and the killed controller adds about 3.5 s.
On three cores, two runs waited 9.7 and 12.7 s. In the second the verdict took 9 s, probably because waits for a core hid the freezes, so their limit went from 30% to 20%.

**Cost.** One idle thread. A node whose host freezes it for about a third of the time, two seconds on end, loses its journals for a while.

**Tests.** `FaultTest`, unchanged; `FreezeMeterTest`; `SaturationTest.aNodeThatKnowsItKeepsFreezing…`. The loads in real time have no test of their own.

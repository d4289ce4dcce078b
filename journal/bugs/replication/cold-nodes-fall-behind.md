# Cold nodes on shared cores fell over 10 s behind
<!-- index: Replication and health | the JVM's warming up took most of the CPU; an AOT cache and thriftier compilers halve the backlog -->

**Found by** `FaultTest`, whose hot writes [waited 13.9 and 15.1 s](../../experiments/stalls-of-cold-starved-nodes.md) at the fault that follows a power cut of all nodes.

**How it showed.** On another machine the campaign passed on four cores (3.7 s) and on three (5.0 s). On two it failed in the same way, so the trials below ran there, with the tests' JVM flags.

**Cause.** The hot producer has 15 messages in flight to each partition, and falls behind while an acknowledgement takes over 0.3 s. It resumes once it has metadata, when five cold JVMs still have to take over their journals, link their clients' code and compile it.
The compilers took about 40% of the nodes' CPU. A profile of the rest was flat, with over a quarter in interpreted methods. It showed no part of ours that had grown, but the campaign wasn't run on `9ae158a8`.

Each figure is the hot producer's longest wait in one run of the first three faults, in seconds. The machine's other cores were busy, so they are noisy.

| change | at the first fault | after the power cut | from the next fault on |
|---|---|---|---|
| None | 10.5, 4.9 | 21.5, 26.0 | 18.3, 26.0 |
| The optimising compiler at `nice` 12 | 8.6 | 20.8 | 14.5 |
| Its thresholds 15 times as high | 10.0 | 18.9 | 14.3 |
| Thrifty: those, and little inlining by the quick compiler | 7.2, 7.2 | 14.7, 16.2 | 13.2, 11.6 |
| Thrifty, and the quick compiler starts sooner | 9.1 | 16.1 | 11.0 |
| Thrifty, and no profiles of calls or branches | 4.6 | 13.0 | 12.7 |
| JDK 25's AOT cache instead of the class archive | 10.4 | 15.5 | 10.7 |
| Thrifty, with that cache | 5.5 | 14.2 | 9.5 |
| **Thrifty, with a cache from a thrifty rehearsal** | 9.0, 3.8, 3.4 | 9.5, 14.3, 11.3 | 9.5, 6.6, 8.8 |
| Only the quick compiler | 4.6 | 9.4 | 3.7 |

**Fix.** `bin/build` makes an AOT cache, in which classes and lambdas are already linked, and leaves machine code out of it. The launcher gives that cache and the thrifty flags to a node whose `QUIRE_CORES` is two or less.

Only the quick compiler is better still, but slows a warm node for good, and the tests would no longer run the compiler that large nodes use. With `nice`, reaching a safepoint took up to 478 ms.

**Cost.** The cache adds 116 MB, and a second rehearsal to the build. At first every node and command used it, and `quire --version` took 0.75 s instead of 0.6.
By [the usual method](../../experiments/what-the-fixes-since-0.2.0-cost.md), the cache and the thrifty flags together raised the CPU for a message from 23.6, 26.8 and 27.0 µs to 35.2, 35.1 and 33.7.
A trial of `-XX:-AOTReplayTraining` showed nothing, since that method's nodes have `QUIRE_CORES=2`, and didn't get the flag. On a slower machine it gave 46.5, 46.2 and 44.6 µs, against 0.2.0's 33.3, 33.9 and 35.5.
The thresholds are what costs. Alternately, by the same method, the thrifty flags without the cache gave 33.0, 33.2 and 29.0 µs, and the cache with the usual thresholds 25.6, 24.8 and 26.6.
With the thresholds the compilers were twice as busy during the measurement, so those nodes were still warming up. They stay, since the table shows that they shorten the stall.
So nodes with over two cores, and commands, keep the class archive.
Another JDK than the build's ignores the cache, as it did the archive.

**Test.** `FaultTest`, unchanged. It fails without the fix only where its cores are slow, so no test shows this at will.

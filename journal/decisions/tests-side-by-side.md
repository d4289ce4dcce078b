# Tests side by side, each on cores of its own
<!-- index: Testing and measuring | why bin/test has a runner of its own, and what a job is given -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

**Problem.** `bin/test` took 47 to 53 minutes on 32 cores. Maven ran one module and nearly always one class at a time: the
system tests took 28 minutes, the simulator 8, the Kafka module 6 and the rest 4.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| JUnit's parallel mode | One JVM: `ThreadCosts` finds threads by name, and nothing stops one cluster from starving another. Starvation had already failed [the fault test](fault-test.md) |
| Surefire's `forkCount`, with `mvn -T` | It hands out whole classes, in equal shares, and a module's tests wait for those of the modules below it. `FaultTest` alone is about 50 minutes of campaigns |
| One `mvn -Dtest=…` for each job | Each job pays for Maven's start, and concurrent builds write to the same folders |
| A small runner on JUnit's launcher | **Chosen.** JUnit finds, selects and runs the tests, and the poms still give the flags. The runner only packs, pins and reports |

**What a job gets.**
- *Cores of its own*, as locked bytes of one file, so that two checkouts take turns too. A run takes all of a job's cores or
  none, so two runs can't deadlock.
- *The widest job first*, then the longest. Plain longest-first lets one-core jobs take each core as it comes free, so a
  four-core job would wait for ever. Narrow jobs get only the cores that the widest can't use.
- *The look of a large machine.* Nodes choose their event loops and compilers by the cores that they see, so a pinned node is told that it has 32.
  The fault test's recording clients still see the real count, and on four cores or fewer use the quick compiler, as they always have.
- *Files in memory*, unless it is tagged `real-disk`. A `noexec` mount isn't used, since Netty would silently lose its native transport.
- *Its needs as JUnit tags* rather than a list in the runner, so that renaming a test can't take its real disk away.

JUnit makes a parameterized test's cases only as it runs them. So the last job of a split test selects every case from its
own onwards, and a stale record can make a run slower but can't drop a case.

**Measured** on ten cores of a 32-core machine whose load average was 30 to 65 from other work, so every time is too long.

| Part | Jobs | Core-minutes |
|---|---|---|
| All but the system tests, with the analysis | 60 | 94 |
| System tests other than `FaultTest` | 65 | 130 |
| Fault campaigns, from the first 8 of 23 (89 to 199 s each) | 23 | about 207 |

That is 431 core-minutes, or 13.5 minutes of 32 cores, to which compiling and building `dist/` add one. It is a prediction
from a crowded machine, and not a run on 32 cores. Outside `FaultTest`, the tests that ran and were skipped matched a serial run's, class by class, apart
from those changed since. Each test that is expected to fail did so with a message that fits its stated reason.

**Wrong guesses.**
- *That fault campaigns and system tests mostly wait.* A campaign uses 3.1 to 3.7 of its four cores. In one sample a
  quarter of that was the recording clients, and a fifth the nodes' compilers. Most system tests use 2.1 to 2.6 of their three,
  since they keep starting nodes. So none was given fewer cores. Their old times had mostly been waits for each other:
  `ChangedControllersTest` had been recorded at 118 s, and takes 44.
- *That the quick compiler alone would suit short jobs on one core.* Four classes of the simulator took 101 s of CPU by default, 141 with
  only the quick compiler, 114 with later thresholds for the optimising one, and 82 with [less inlining](less-inlining.md), which they now get. One run each.
- *That any build folder would do.* ArchUnit knows tests by the path `target/test-classes`, and otherwise holds them to the product's layers.

**What is left.** The fault campaigns are nearly half of all the core-minutes, and their length is fixed by their timing.
Three cores each would save a quarter of that, but they would then be short of CPU throughout.

## Using the clusters' idle time

As features added tests, the suite passed 15 minutes. One-core jobs of the core and the simulator don't depend on real time, so four at a time now run at the lowest priority on all cores,
while clusters are still to come. In the first whole run 53 jobs ran that way, for 40 minutes in all. With about 300 more tests than before, that run took 15m36s against 15m18s.
Its gain by itself wasn't measured. Late in the system tests half the machine was still idle, so those that mostly wait could be given fewer cores.

A later run took 16m15s. It held 477 core-minutes and used 362, and 64 s passed before its first job. Two more changes followed, and neither's gain was measured by itself:

- Tests with servers inside their JVM run while the distribution is built. That should save about 12 core-minutes.
- The 3,000 random schedules run in idle time on four threads, instead of holding eight cores for 30 core-minutes. Idle time now gets six threads of 32 cores, and not four.

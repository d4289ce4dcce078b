# Less inlining, so that a new node spends its CPU on clients
<!-- index: Threads and CPU | so that a new node spends its CPU on clients, not on compiling -->

**Problem.** Half a minute into a run, the optimising compiler was still the busiest thread in a 30-node cluster: 3 of the
nodes' 7 cores at 100,000 msgs/s. Each restarted node pays this again, just as it takes its leaderships back. Turning that
compiler off had made the event loops half as costly again (fewer-wake-ups.md).

**Tried** limits on inlining, since Netty's call chains get compiled again into every caller. Four nodes and the generator
on a four-core virtual machine, 20,000 msgs/s for 35 s. Each machine ran one variant and then the defaults, so each cell is
variant / default, once for each machine.

| `FreqInlineSize`, `InlineSmallCode`, `MaxInlineLevel` | compiler's CPU seconds in all | engine's user CPU, % of a core | quiet ack p99, ms |
|---|---|---|---|
| 100, 1000, 9 (two machines) | 28/66, 30/66 | 45/42, 47/39 | 25/88, 37/111 |
| The same with the serial collector (four machines) | 22/44, 28/58, 30/68, 28/60 | 28/26, 41/39, 48/40, 31/30 | 14/16, 42/46, 34/105, 43/64 |
| 60, 600, 6 | 22/57, 20/51, 21/50 | 39/37, 45/41, 43/33 | 24/44, 52/51, 40/29 |

**Chosen:** 60, 600, 6. It cuts compiling by 60%. The cost is 5 to 30% more user time in the loops, which is a few percent of
a node, whose time goes mostly to the kernel. The p99s are too noisy to choose between the rows. A node that runs for weeks on
its own machine might prefer the defaults, and `JAVA_OPTS` can restore them.

**On two cores** even that was too much: the fault test's cold starts took 30 to 48 s, nearly all of it compiling. The test
first gave its nodes the quick compiler only, but then it no longer tested what we ship. The launcher now does that itself.

**A node with three cores or more of its own** now gets 150, 1200 and 12, which [save 5 to 7% once it is warm](../experiments/choosing-a-collector.md) and harm only crowded nodes.
The launcher can't see who shares its cores, so `quire cluster up` tells it in `QUIRE_CORES`. The tests' nodes share theirs, and keep the lower limits.

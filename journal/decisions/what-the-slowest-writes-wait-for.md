# What the slowest writes wait for
<!-- index: Threads and CPU | first G1's marking cycles, and then a core for the engine; G1 stays, and other threads become nicer -->

**Problem.** With everything on, [the quiet p99 bound the sustained rate](../experiments/the-sustained-rate-with-everything-on.md) while half of the cores idled.

**Method.** A patched generator wrote down when each quiet write was due and how long it took, under `benchmarks/service --rate`. A write *met a cycle* if it overlapped
the first or the last pause of a marking cycle on any node, or the 100 ms after it. It *met a pause* if it overlapped another pause, or as long again after it.
All machines were 32-core AMD EPYC virtual ones. **Each row is one run**, and those at 35,000 shared their machine with a second cluster, so their delays are long.

| build | msgs/s a node | quiet p99, ms | of the slowest 1%: met a cycle | a pause | neither | garbage, MB/s a node | cycles in 40 s, all nodes |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 35,000 | 103 | **92%** | 0% | 8% | 521 | 23 |
| `95fbbe20` | 35,000 | 93 | 28% | 22% | 50% | 507 | 20 |
| The same, while the host was short of CPU | 35,000 | 187 | **88%** | 10% | 2% | 483 | 53 |
| [A thread for every loop](a-thread-for-every-loop.md) | 35,000 | 53 | 30% | 15% | 55% | 500 | 18 |
| That, with ZGC | 35,000 | 36 | | 3% | 97% | | |
| Objects and large batches off the heap | 100,000 | 24 | 11% | 33% | 57% | 311 | 1 in 60 s |
| The same | 125,000 | 39 | 6% | 27% | 66% | 318 | 1 in 60 s |

## Marking cycles

The bucket's client allocated arrays of several MiB. G1 counts those as old at once, so its adaptive threshold fell until a cycle began every 1 to 3 s, with 80 MB live.
A cycle costs far more than its pauses of 10 and 20 ms. It arms the entry barrier of every compiled method, and the next call of each runs `CPUID`, which takes 6 µs in these virtual machines.
That was 34 ms of a node's CPU a second, and about 30 ms of the engine's for each cycle.

**The fixes after 0.3.0 probably didn't raise the p99.** Three pairs had given 1.39 times, with half as many pauses again. But both builds make the same garbage, and in the one pair here the order was reversed.
The number of cycles varied from 20 to 53 for one build, since a slow cycle lowers the threshold for the next. That is a likely explanation, and not a proof.

## Options

| | result |
|---|---|
| A fixed threshold of 60% (`-G1UseAdaptiveIHOP`) | The collector's CPU fell from 0.24 to 0.09 of a core, but the heap filled twice in 20 s. Not needed once the arrays had gone |
| ZGC | A shorter p99 while there were cycles. Afterwards, beside two nodes with G1 at 80,000, it took 11% more CPU |
| Half of the heap young, and refinement left to the pauses | The same CPU, and pauses of 20 to 30 ms instead of 11 to 20 |
| The JVM's own limits on inlining | 2% less CPU than its neighbour in the same cluster, which is within the noise |
| **Large pages for `malloc`** (`glibc.malloc.hugetlb=1`) | 3% less than its neighbour; at 125,000, 24.9 µs a message against 26.1. One run each. The resident size wasn't measured, so nodes with two cores or fewer go without |

Shenandoah and the parallel collector weren't tried again: G1 now takes 0.02 of a core, and pauses every 4 s for 13 ms.

## A core for the engine

The engine then ran for 0.66 of the time and waited for a core for 0.19, while a fifth of the node's cores idled. Storage and uploads come in bursts, and each thread has the engine's weight.
A script changed the threads' niceness every 4 s, in three runs at 100,000 to 125,000 a node. These are the medians of nine turns, with the worst in brackets.

| | quiet p50, ms | p99, ms | the engine waited |
|---|--:|--:|--:|
| As it was | 5.7 (10.5) | 28 (60) | 0.19 |
| Background threads at 5 | 4.9 (7.7) | 26 (45) | 0.18 |
| Those at 10 | 4.9 (6.1) | 22 (35) | 0.16 |
| **Those at 10, and all but the engine, the flusher and the collector at 4** | 4.1 (5.4) | 18 (40) | 0.13 |
| The engine alone on one core, and background threads at 5 | 3.9 (6.6) | 23 (43) | 0 |

**Chosen:** the fourth (`SchedulerHints`), but with the compiler, the collector's concurrent threads and the readers at 4, and the controller's and the groups' threads left alone.
A node whose loops rest, since it has two cores or fewer, keeps its niceness. There it would make way for other nodes, and [safepoints would take longer](a-starved-engine-goes-first.md).

### The niceness, tried again for 0.5.0

A review suspected it of inverting priorities. One cluster carried 170,000 a node with everything on, while a script changed the niceness every 5 s, for four rounds. Figures are the quiet p99 of single seconds, in ms.
The machine's other cores were busy, and the generator was 19 ms late at its own p99.

| | median | worst |
|---|--:|--:|
| As it is | 40 | 72 |
| No niceness | 41 | 118 |
| Only background threads, at 10 | 45 | 78 |
| Client loops and links at 0, the compiler at 4, background at 5 | 43 | 115 |

That shows neither a gain nor a harm, so the earlier measurement stands. Its one proven harm, a storage thread's wait for CPU that passed for a stalled disk, was mended where the disk is judged.

## What a pause copies

A pause of 13 ms copied 18 MB, of which only 4.7 had been made since the last one. It also scanned 30,000 cards, and 21,000 of them stayed dirty, since they pointed at those survivors.
Three nodes of one cluster had different flags, at 130,000 a node with heaps of 1 GiB, in one run. These are their last twenty pauses.

| | mean pause, ms | promoted by each, MB |
|---|--:|--:|
| Promotion after 15 collections, the JVM's default | 11.6 | 0.2 |
| **After one** | 8.7 | 0.5 |
| That, with cards of 128 bytes | 8.2 | 0.4 |

The second was chosen. At that rate a marking cycle comes about every half hour. Smaller cards are within the noise, and take four times the memory.

## Smaller changes

These are from profiles on a busy machine, in ms of a node's CPU a second. None moves the p99 by more than the noise between runs, so none was timed by itself.

| | before | after |
|---|---|---|
| The engine's tick | One task of 2 ms | Turns of 0.2 ms, or one piece if that is longer (`TickTurns`). The same CPU, about 20 |
| Looking at every connection's deadlines | One task of 4 ms on each loop, every second | Turns of 1 ms |
| Surveys of data files, while data lives for only seconds | Each file every 0.5 s: 39 at 61,000 a second | Every 0.5 to 3 s by the store's size: 38 at 80,000 |

**A wrong guess** was that finding a batch's file made `isLive` slow: the profile gave it 32. Surveys no longer look for it, and the time moved to the look-up of the partition. It is a few misses of the cache either way.
Index cursors make 13 of 160 MB/s of garbage, so they still allocate. The storage thread takes 0.3 of a core at 125,000, so merging and rewriting still share it.
An empty poll's own code is a few µs on each of many cold objects, and most of its cost is the kernel's and TLS's. Nothing cheap was found there.
Commits of idle groups had the same tail as writes in every run, and it fell with theirs: their p99 is 31 to 53 ms at 100,000 to 125,000.

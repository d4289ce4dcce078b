# The runs of 0.5.0
<!-- index: Measurements | what its fixes cost, flat throughput in three pairs, and every run behind its results -->

Each series had a fresh, otherwise idle 32-core AMD EPYC virtual machine. Builds took turns under the newer one's generator, and runs are in order. Every message was verified unless a row says otherwise.
[The results](../../docs/performance/results.md) have the commands.

## What the fixes to bugs cost

0.4.0 and `9ce2f98e`, which has the fixes and no work on speed. Three nodes of four cores were offered 150,000 a second each for 60 s, with everything on. The machine's memory had not been touched before the first run. The host took 0.6% at most.

| build | carried of 450,000 | quiet p50; p99, ms | hot read p99, ms | cores a node | the bucket's threads | SQS jobs/s: singly; in tens; of 100 KB |
|---|--:|---|--:|--:|--:|---|
| 0.4.0 | **391,000** | 27; **285** | **27,263** | 3.18 | 0.41 | 20,954; 119,470; 2,660 |
| `9ce2f98e` | All | 9.9; 43 | 266 | 3.33 | 0.58 | 17,892; 100,887; 2,449 |
| 0.4.0 | All | 7.0; 29 | 287 | 3.01 | 0.37 | 21,769; 117,388; 2,647 |
| `9ce2f98e` | All | 8.9; 38 | 255 | 3.27 | 0.57 | 18,896; 108,139; 2,579 |
| 0.4.0 | All | 9.0; 35 | 272 | 3.18 | 0.39 | 21,392; 127,374; 2,678 |
| `9ce2f98e` | All | 9.5; 45 | 375 | 3.30 | 0.56 | 18,513; 107,240; 2,525 |

- **[The second read before an eviction](../bugs/bucket/sound-copies-were-evicted-for-a-damaged-object.md) costs 0.19 of a core,** which is 6% of a node and twice the estimate, and about 10 ms of the p99. The bucket's loop spends it on receiving, decrypting and two copies, so nothing cheap was found.
  Putting the first proof off until the eviction would hide that in this benchmark, whose messages are evicted after 5 s. With the default of an hour it would save nothing, so it wasn't done.
- **SQS lost 13% singly and 10% in tens.** A profile of the queue's leader put 8% of its engine in `NodeServices.get`, which searched a list several times for each request, and 4% in pruning handouts. The first is now a map, and the second a plain loop.
  Three pairs on a busy machine then gave 1.04 to 1.24 of 0.4.0's rate singly, and 0.89 to 0.98 in tens.
- **The first run's miss is probably the fresh memory's.** Its flusher and storage threads took 0.33 and 0.32 of a core, against 0.20. In a surge on another machine, writing to pages that were never used took 4.9% of a node, against 1.1% when calm.

## Calm, with a backlog and overloaded

0.4.0 and `a4157c35`, on memory that had not been touched. Each run had three fresh clusters, at 150,000 a node. "Carried" is the lesser of what was acknowledged and what was read, for all three nodes. The host took 0.4% at most.

| build | calm: quiet p50; p99; hot read p99, ms | cores | 20 s of backlog: carried; quiet p99 | threefold: carried; quiet p99 | changes of in-sync sets |
|---|---|--:|---|---|--:|
| 0.4.0 | 22; **259**; **31,982** | 3.16 | 495,000; 91 | 470,000; 87 | 4 |
| `a4157c35` | 10; 44; **10,748** | 3.30 | 477,000; **103** | 498,000; 78 | 0 |
| 0.4.0 | 8.5; 36; 291 | 3.15 | 476,000; 88 | 495,000; 72 | 26 |
| `a4157c35` | 9.1; 35; 140 | 3.28 | 506,000; 81 | 481,000; **109** | 0 |
| 0.4.0 | 7.3; 30; 143 | 3.03 | 531,000; 95 | 510,000; 73 | 0 |
| `a4157c35` | 7.9; 36; 159 | 3.16 | 517,000; 84 | 528,000; 80 | 0 |

- **0.4.0 already carried more than its rate while behind,** on this machine. The work on load control gained no rate here, and at best made up for the second read.
- Both builds' first calm runs fell behind in the warm-up. The newer then carried 469,000 a second, and the older 451,000. Why they fell behind wasn't traced.
- While the newer was behind, hot writes waited for the window 65 to 69% of the time, for a link 29 to 46%, and for the feed 11 to 36%. Quiet writes never counted as late.
  **The links were loopback,** so a receiver that is short of CPU still passes for a full link. With 0.6 of a core idle, that and the window's fixed limit are the next things to try.

## A rolling restart

Three of six nodes of two cores, at 190,000 a second, with 60 tenants on Java's own clients. **The host starved the first pair,** whose CPUs waited 3,763 and 440 s for it, against under 1 s in the others.

| build | a Java client's longest wait; the generator's, ms | bad seconds | the worst second's quiet p99, ms |
|---|---|---|--:|
| 0.4.0, which ran out of time unverified | 9,055; 140,509 | 141 of 141 | 7,471 |
| `06be233c` | 576; 399 | 18 of 81 | 118 |
| 0.4.0 | 870; 827 | 6 of 70 | 590 |
| `06be233c` | 311; 230 | 5 of 74 | 71 |
| 0.4.0 | 665; 631 | 9 of 71 | 367 |
| `06be233c` | 397; 373 | 5 of 78 | 61 |

A node with half its CPU wasn't timed on such a machine.

## Why 220,000 is out of reach

A profile of one node at 150,000, in percent of its 2.9 cores.

| | |
|---|--:|
| Client loops | 34 |
| The engine | 18 |
| The bucket: its loop, filling objects and checking them | 15 |
| Hot links | 13 |
| Storage | 7 |
| The flusher | 6 |
| The compiler | 4 |

Across those, copying, ciphers and checksums are 19%, and waking threads and switching to them 9%. No method of ours has over 2.6%, and that one is a look-up of a partition which misses the cache.
So 220,000 would take about 3.9 of the four cores, where the p99 passes 50 ms near 3.4. It needs a seventh less CPU, and nothing that was found gives a fiftieth.

## Flat throughput

`d6698ce3` and 0.3.0 (`bd9d7c62`), with thirty nodes on 20 cores, on memory that had been touched. Rates were held for 15 s, not 60. The host took under 1%.
Connections weren't counted: [earlier runs](flat-throughput-measured-again.md) made 694 and 662 with the first two settings, and the third works out at about 5,700.

| partitions; `--connections` | 0.5.0: msgs/s | quiet p50; p99, ms | 0.3.0: msgs/s | quiet p50; p99, ms |
|---|---|---|---|---|
| 1,000; 200 | 715,000; 595,000; 671,000 | 20; 41 to 45 | 807,000 | 12; 34 |
| 150,000; 32 | 520,000; 577,000; 577,000 | 19 to 22; 38 to 49 | | |
| 150,000; 380 | 722,000; 722,000 | 22 to 25; 37 to 48 | 551,000; 410,000 | 11 to 17; 27 to 45 |

- **With the same connections the pairs gave 0.73, 0.97 and 0.86.** The first is under the promised 0.75. Its search passed a probe at 577,000, and then missed the hold by 5 ms.
- **With 5,700 connections it is 1.07 of the median with 1,000 partitions.** 0.3.0 gave 0.68 and 0.51, as an independent generator had found.
- **The rate with 1,000 partitions is bound by the quiet p99.** The nodes use 19.5 of their 20 cores at the rate that is held. Their [rests of 4 ms](../decisions/threads-on-a-crowded-machine.md) leave a p99 of 31 to 40 ms even at half of it.
  0.3.0 rests less, and held a fifth more in its one run. So the rests probably cost that load what they gain the larger one, and part of the better ratio is a smaller divisor.
- More connections gave a higher rate with 150,000 partitions. Few connections queue a tenant's requests behind others', which is a guess.

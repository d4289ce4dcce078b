# What binds the engine
<!-- index: Threads and CPU | seven cores lead 310,000 messages a second; the engine pays by the batch, in cache misses, and several nodes gain more than several engines could -->

**Problem.** On seven cores with TLS, a node's ceiling was 1.25 times 0.3.0's, and its engine was full. It had to be 1.5 times, and the aim was 2.

## Where its time went

These are async-profiler's samples of one engine, before the changes below, on a busy AMD EPYC virtual machine.

| percent of the engine | four cores, 130,000 msgs/s, everything on | six cores, about 190,000, TLS and tenants |
|---|--:|--:|
| Applying commits, on leaders and followers | 19 | 21 |
| Quiet journals' sockets: system calls, TLS and decoding | 22 | 20 |
| Admitting and appending, without the copy | 12 | 14 |
| Sending news and answers | 9 | 11 |
| Copying batches into the cache | 6 | 9 |
| Checkpoints | 7 | 6 |
| Sleeping and waking | 5 | 3 |
| The tick | 3 | 3 |
| The rest | 17 | 13 |
| **Cores** | 0.68 | 0.83 |

No method of ours but the copy had 2%. The engine sums no hot journal's large batch, and reads nothing for a fetch.

## The floor

| | now | least | how the least is counted |
|---|--:|--:|---|
| A KB of a large batch, µs | 0, and 0.13 before | 0 | The flusher copies it, unless 4 MiB are unflushed |
| A batch on one replica, µs | 23 | about 5 | By reading, it touches some 25 cold lines: its partition, producer, bill, index entry, upload and expiry, and their tables. A miss costs 0.2 µs here. With everything warm, the store alone takes [2 µs](finding-dead-bytes.md) |
| A turn, µs | about 35 | | A rest of 1 ms took turns from 3,000 to 700 a second, and saved 0.08 of a core |

The 23 is all of the engine's time at the ceiling, divided by its 37,000 batches a second. Three quarters of those are quiet ones. So this traffic would allow an engine about four times its rate, and we are not within twice the limit.
What stands in the way is that each feature keeps its own table by piece, and that the engine's code doesn't stay in a core's 1 MB of cache between turns. One row for all features would be the next step.

## The ceiling

`benchmarks/service --ceiling --hot 20 --heap 4g --with tls,tenants --node-cores 7 --slope 18000`, in turns, on an idle 32-core AMD EPYC virtual machine whose memory had been touched.
The new build had counters and switches patched in. It also has the cheaper front end and the new window, so **its gain over 0.3.0 is not the engine's alone**. Every message was verified.

| | msgs/s, all nodes | µs a message | the engine, cores | the host took |
|---|---|---|---|---|
| 0.3.0 | 502,000; 602,000; 431,000 | 22.2; 19.7; 20.6 | 0.82; 0.88; 0.70 | 14%; 0.8%; 0.1% |
| **As built** | 814,000; 949,000; 929,000 | 19.0; 16.7; 16.7 | 0.86; 0.87; 0.87 | 11%; 1.8%; 0.8% |
| The engine fills the cache itself | 891,000; 982,000 | 17.0; 16.2 | 0.93; 0.93 | 0.6%; 1.3% |
| Quiet journals' sockets on a loop of their own ([the patch](what-binds-the-engine.patch)) | 1,026,000; 917,000 | 16.6; 17.6 | 0.94; 0.90 | 0.9%; 2.3% |
| Five nodes of four cores, for three of seven | 978,000; 960,000 | 17.2; 17.1 | 0.64; 0.60 | 0.4%; 0.6% |

The medians give 1.85 times, but 0.3.0's runs were low and uneven. **Against its best run it is 1.54 times**, and the worst new run is 1.35 times that. The aim of 2 is missed.

**What binds at the end** is three things at once. The engine's turns last 2 to 5 ms, so quiet commits mostly take 17 to 20 ms and the window holds hot tenants back. The busiest client loop is at 0.8, and so is the generator's busiest thread.
That is probably why neither offloading shows beyond the noise. The quiet loop also adds four hand-offs to every commit, so it isn't merged.

**Several engines weren't built.** A node already uses 5.2 of its seven cores, so they could gain 1.35 times at most, and the log, the links and the window would have to be shared. Five nodes carried a little more on one core fewer,
with quiet commits of 9 ms and engines at 0.6. So [one engine](one-engine-thread.md) stays, and a large machine should run a node for every four cores.

## What each change gains

Figures are cores a node under `benchmarks/service --rate`, on four cores of a busy machine.

| change | by itself |
|---|---|
| [Segments are no longer closed early](../bugs/storage/segments-were-closed-early.md) | Rewriting fell from about 70 to 15 MB/s. With the changes below, the storage thread takes 0.16 at 130,000, where it took 0.22 to 0.30 |
| 32 spare segments, for 14 | Of the new segments sampled, 2 of 89 found no spare, against 11 of 77. Over 14 s each, the flusher took 0.21 against 0.24, which is within its range |
| [The flusher fills the cache](who-owns-a-batch.md#the-flusher-fills-it) | It moves 0.02 from the engine to the flusher, and saves nothing in all |
| [Rarer checkpoints](the-pace-of-checkpoints.md) | Nothing, so they were taken out |
| Rewriting and old reads go through one buffer | That array was 9% of a node's garbage for rewriting, and half of a lagging read's. Not timed |
| A flush is told only to replicas that wait for one | Visiting all was 1% of the engine's profile. Not timed |

## Garbage and pauses

At 130,000, G1 pauses a node every 4 or 5 s, for 13 ms and at most 21, and one node's log shows no marking cycle in a minute. In one of 22 ms, half went on scanning 25,000 cards of old objects, and half on copying 19 MB. Neither follows the rate of garbage, which sets only how often.

Index cursors still allocate an entry for each row: 19 MB/s, or a tenth of the garbage. Asking whether an entry is live is 30% of the storage thread, or 1.5% of a node, nearly all in misses on the partition.
Each would need a second way through the index, so both were left. A bound by time, after which nothing in a replica has died, would spare surveys most of those look-ups.

With a heap of 2 GiB, 140 MB of it were live. Buffers off the heap peaked at 733 MiB, the JVM itself took 290, and the process 3.1 GiB at most.

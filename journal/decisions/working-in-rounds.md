# Working in rounds, with clients on the engine's thread
<!-- index: Threads and CPU | a busy node flushes once in 0.9 ms, and whole client loops move onto the engine's thread while it has time -->

Rounds and guests have since [been deleted](a-thread-for-every-loop.md).

**Problem.** Batching clocked itself, so spare CPU became smaller turns. Three nodes at 100,000 msgs/s woke their threads 33,000 times a second, and a flush covered under
four batches. A sleep and a wake cost 32 µs on these virtual machines. [Resting](fewer-wake-ups.md) helped only on a full machine, and made a write wait at five hops.

**How it was measured.** `benchmarks/cost`, with runs of 6 to 8 s, one of each. "Busy" is a shared machine, with three nodes on six cores. "Idle" is a 32-core virtual machine that ran nothing else.

## Who serves the clients

| option | verdict |
|---|---|
| Always the engine's loop | It lowers the ceiling, since clients are a third of the work |
| Give *new* connections to other loops when it is busy | Not built. Connections are made before their load comes, and last for days |
| Move connections between loops | Not built. Fetch sessions, watches, timers and tenants' shares all belong to a loop |
| **Move whole loops between threads** | Built (`ClientLoop`, `GuestLoops`). In rounds nothing blocks in `epoll`, so one thread can poll several loops. No code of the front end changed |

## What a round is

CPU for each message in µs, and the quiet acknowledgement's p50 in ms:

| machine | design | standard | single | bulk |
|---|---|---|---|---|
| Busy | Before | 30.3, 1.6 | 221, 1.7 | |
| | 1. Read everything, flush, wake once more for the flush; 1 ms | 20.4, 3.6 | 165, 3.8 | 9.4, 5.2 |
| Idle | Before | 35.7, 1.9 | 240, 1.5 | spoilt: see below |
| | 2. Two steps; 0.9 ms; clients on their own thread | 25.8, 3.1 | | 8.9, 3.8 |
| | 2. Two steps; 1.25 ms; clients on the engine's | 20.6, 4.0 | 128, 4.3 | 8.0, 5.6 |

So rounds alone gain 28% of the standard case. Design 1 ([the patch](working-in-rounds.patch)) sent entries and acknowledgements in separate packets, and started the flush only after the clients' work.
Design 2 starts the flush first, and reads the clients when it ends, so one write to each node carries both. A new message that joins all journals' appends was therefore not built:
decoding all replication messages is under 2% of the profile, and most of that is copying batches. The two designs were not run side by side.

**Wrong guesses.**
- We expected a write to wait one and a half rounds. It waits about three, because each hop also waits for that round's other work. So 1.25 ms was over the 2 ms allowed, and a round is 0.9 ms.
- The first runs showed no gain. Nodes on two cores get no optimising compiler, so the engine never had time for its clients.
- Giving a loop back at 70% of a core left bulk with no gain. It is now 90%.
- On a new virtual machine the first touch of each page is so slow that flushers took 1.9 cores, and bulk's p50 was 67 ms. Touch the memory before measuring.

Rounds that begin together on all nodes would save a wait at each hop. They need clocks that agree within 0.1 ms, and were not tried.

## When, and how long

A lone client that waits for each reply makes as many events as a crowd, so a rate can't decide. `Cadence` tries rounds for 20 ms, and keeps them if each finds over four sockets ready.
The price is that a few dozen such clients do meet rounds, and each then gets fewer replies a second.

Rounds first grew with the machine's load. But thirty nodes on 20 cores of 32 saw a load of about 77% while their engines spent 37% of their time waiting for a core. Now that wait decides.
With seven nodes on seven busy cores, a limit of 2 ms gave 25.1 µs and a p99 of 25 ms, and one of 5 ms gave 20.5 µs and 50 ms. The limit is 3.5 ms.

## As built

Against 27be2b82 on the idle machine, one run of 6 s each, with the cheaper background work included:

| case | µs for each message | ratio | quiet p50, ms | quiet p99, ms |
|---|---|--:|---|---|
| standard | 34.2 → 24.4 | 0.71 | 1.7 → 3.6 | 8.6 → 13.5 |
| The same on a real disk | 37.3 → 22.2 | 0.60 | 1.9 → 3.5 | 10.7 → 12.6 |
| The same with TLS | 42.7 → 27.0 | 0.63 | 1.9 → 4.2 | 10.2 → 13.3 |
| single | 252 → 155 | 0.62 | 1.6 → 3.8 | 10.9 → 17.0 |
| bulk | 10.6 → 9.3 | 0.87 | 2.1 → 4.5 | 14.0 → 15.0 |
| lone | 3,776 → 2,289 | 0.61 | 1.6 → 1.4 | 9.3 → 8.4 |

The targets were 0.65 (0.75 for bulk and TLS), at most 2 ms more at the median, and no worse a p99. Standard and bulk miss the first, three cases the second, and all busy ones the third.
The length of a round only trades one for another. What is left is about 160 µs for each batch, spread thinly over its three replicas and two requests.

Thirty nodes were within their limits at 680,000 msgs/s and over them at 729,000, in steps of 6 s. One partition took 371,000 msgs/s from one stock producer for 4 s, with a quiet p99 of 16 ms.
One kill among six nodes at 150,000 msgs/s stalled writes for 224 ms.

## The ceiling, and the other controls

At the ceiling of three six-core nodes the engines are 92 to 95% busy, so they bind. Near it, TCP is 27% of an engine, copies 9% and checksums 5%, and the rest is flat. Sending from the log's
cache and reusing batches' checksums could thus gain under a tenth, and was not built. More needs the hot journals' sockets on another thread.

| | ceiling, msgs/s | sustained by thirty nodes |
|---|--:|--:|
| Before | 691,000 | 511,000 |
| Rounds, by the machine's load | 770,000 | 643,000 |
| The same without `Shaper`, and with `AdaptiveTenantLimit` fully open | 847,000 | 643,000 |

Those are single runs, with steps of 6 s. The two controls may cost a tenth of the ceiling. They stay, because they are for [full links](pacing-bulk-bytes.md) and [slow disks](a-window-that-sizes-itself.md),
which this machine lacks. `Pace` and `PacedIo` are gone. `BacklogPace` was not switched off.

## Large frames

Beside [messages of 8 MiB](messages-of-8-mib.md), a third of the engine's time went on page faults and copies in Netty's decoder, which grew a fresh buffer several times for each frame.
A frame is now gathered once, and written in place, in buffers that are kept (`FrameBuffers`). On the busy machine the quiet write's p99 went from 330 to 89 ms.
Large flushes also skip the staging buffer, whose copy was 2.5% of bulk's profile. Neither saved copy was timed alone.

Reads of old messages still took 194 ms. `LightReaders` charged them by the clock, so waits for a core or the collector made a quiet tenant heavy, and it then sat out
the pace's rests of 100 ms. A fetch is now charged at most what its batches should take, and the light readers' budget carries over four ticks. With eight, a heavy reader stayed light for too long.

## Neighbours, and the ceiling of single messages

One run of all of `bin/neighbours` on the idle machine passed 26 cases of 29. `largest-messages` passed at 91 ms, but missed in two of three other runs.

| miss | what is known |
|---|---|
| Old reads took 143 ms beside `mass-topic-creation` | In other runs they took 147 ms beside `many-partitions`, and 646 ms beside `filling-disks`. Both also passed at about 20 ms. Not traced |
| Logins took 1.6 s beside `hello-crowd` | Seen once, and not traced |
| `filling-disks` had 982 of the quiet tenant's 2,000 writes refused | Four runs of it, alone or after up to six other cases, refused none. Not traced |

The ceiling of single messages didn't rise: 107,000 a second before, and 104,000 after, with engines 92% and 83% busy. What binds there now wasn't found.

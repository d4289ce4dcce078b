# Resting when the cores are full
<!-- index: Threads and CPU | a node's loops rest for up to 1 ms once it uses over 60% of its cores; no fixed rest suits both loads -->

**Problem.** With everything on, CPU binds the sustained rate. Much of it goes on turns that serve one or two things: a waking, a write to each
other node with its TLS record, and that node's waking. [A fixed rest](a-thread-for-every-loop.md#crowded-nodes) saves those, but was only for nodes with two cores or fewer.

**Method.** `benchmarks/service --with tls,tenants,groups` on a busy 32-core AMD EPYC virtual machine. A patched build switched the rests every 2.2 s within
one run. Figures are the medians of those turns. CPU is in cores a node, and delays are quiet acknowledgements' in ms.

## A fixed rest fails one way or the other

With cores to spare: 110,000 msgs/s a node on four cores, five turns each.

| a turn lasts at least | all | client loops | engine | hot links | p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|
| No rest | 2.59 | 1.07 | 0.69 | 0.39 | **3.6** | 16 |
| Client loops 0.7 ms | 2.57 | 1.00 | 0.67 | 0.39 | 4.1 | 24 |
| Client loops 1.5 ms | 2.49 | 0.96 | 0.66 | 0.40 | 5.0 | 18 |
| Hot links 1.5 ms | 2.53 | 1.04 | 0.67 | 0.33 | 3.1 | 11 |
| Engine 1 ms | 2.37 | 1.03 | 0.55 | 0.37 | 5.5 | 18 |
| 1, 1.5 and 0.7 ms together | 2.23 | 0.94 | 0.55 | 0.31 | **5.3** | 13 |

Without: 100,000 on three cores, with two client loops and [scratch buffers](buffers-that-stay-in-the-cache.md), seven turns each.

| client loops; hot links; engine, ms | all | the engine waited for a core | p50 | p99 |
|---|--:|--:|--:|--:|
| No rest | 2.23 | 0.23 | 11.3 | **67** |
| 0; 1.5; 0 | 2.28 | 0.20 | 10.6 | 69 |
| 0; 2; 0.7 | 2.20 | 0.15 | 9.0 | 42 |
| 1; 2; 1 | 2.12 | 0.13 | 8.3 | **36** |
| 1.5; 3; 1.5 | 2.04 | 0.12 | 11.4 | 48 |

So the same rests lengthen the median by half where cores idle, and shorten it by a quarter where they don't.

## Options

| when to rest | verdict |
|---|---|
| Always, or never | Each loses one of the tables above |
| In proportion to the turn's own work, or above some use of the loop's own core | Not built. A few callers that wait for each reply would be slowed while other cores idle |
| When the engine waits for a core | Not built. Rests nearly halve that wait, so the signal would swing |
| **By the part of its cores that the process used in the last second** | Chosen (`LoadPace`): none up to 60%, and 1 ms from 75%. Rests save less than that span, so it settles. All loops share it: 2 ms for hot links, as in the tables, wasn't compared with 1 |

[An earlier pace](fewer-wake-ups.md) went by the whole machine's load. It left with the rounds, whose fault was their guests and not their rests. `quire_node_busy_turn_seconds` shows the present value.
A node whose cores are taken by other processes doesn't see that, and rests no sooner.

## As built, with everything on

`benchmarks/service --rate 165000 --warmup 54 --seconds 30`, alternately, on a 32-core virtual machine that ran nothing else. The later build also has scratch buffers.
**Its host took CPU in four runs of six, so only the last pair says anything.** Every run that ended verified its messages.

| build | the host took | carried of 495,000 | µs a message | the engine ran; waited | wakings a second | quiet p50; p99, ms | hot read p99, s |
|---|--:|--:|--:|---|--:|---|--:|
| Before | Very much | It failed to run | | | | | |
| After | 5.4% | 428,427 | 26.4 | 0.55; 0.19 | 4,964 | 27; 104 | 25 |
| Before | 1.4% | 490,407 | 21.4 | 0.64; 0.21 | 7,674 | 20; 223 | 28 |
| After | 4.0% | 461,724 | 22.1 | 0.55; 0.20 | 5,231 | 25; 129 | 30 |
| **Before** | 0.0% | all | 20.9 | 0.67; 0.20 | 8,848 | 10.8; 63 | 0.9 |
| **After** | 0.0% | all | 20.5 | 0.57; 0.15 | 5,890 | 13.1; 55 | 1.4 |

So the engine gains 15%, and the node 2%. Neither build met the limits at that rate. Client loops and hot links gain nothing there, probably since waiting for a core already makes their turns long.

At the true share nodes use 46% of their cores, and don't rest. With TLS, tenants and groups the quiet p50 was 1.7 ms and the p99 7.2, in one run. Waking other loops only at the end of a turn changed neither there, and nor did pinning.

## Other ways to get a core

The same method, at 100,000 on three cores, with the pace as built and eight turns each.

| | client loops waited for a core | p50 | p99 | verdict |
|---|--:|--:|--:|---|
| As built | 0.33 | 4.9 | 17 | |
| Storage and the compiler at `SCHED_IDLE` | 0.27 | 4.5 | 14 | Within the noise, and a busy neighbour would stop them |
| Client loops as urgent as the engine | 0.30 | 5.0 | 19 | No gain |
| The engine and each client loop pinned | 0.21 | 3.7 | 12 | The best, in two runs of two. Not built: two nodes that were given the same cores would pin their engines to one |

## What a rest must not cap

The first prototype halved the hot rate. Links were read once in a turn, 128 KiB at most, which is Netty's default and had gone unnoticed. That was probably also why [an earlier trial](a-thread-for-every-loop.md#crowded-nodes) fell behind,
and it held crowded nodes to 64 MB/s on each link. Links are now read up to four times in a turn, and hot ones eight. A loop also never rests while it has tasks, and the reading of its sockets counts towards its turn.

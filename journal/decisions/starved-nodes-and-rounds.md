# Starved nodes never began their rounds
<!-- index: Threads and CPU | a node measures its wait for a core outside rounds too; profiles of thirty nodes, single messages and bulk -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

**Problem.** Thirty nodes on 20 cores sustained [only 1.10 times](../experiments/cost-with-a-shorter-tail.md) what 27be2b82 did, though three nodes used a third less CPU.

**How it was traced.** Build 4ecd9dfd held 880,000 msgs/s on an idle 32-core virtual machine. After 60 s of warm-up, a temporary switch was changed every 5 s. These are some of the windows, in order, of one run.
The compiler was still finishing, so later windows are favoured. **The run failed its verification.** Hot reads were over 3 s late at first, with 4 s of retention, so messages probably expired unread, but the verdict wasn't kept.

| switch | cores: engines | other loops' own threads | wake-ups a second | the median second's quiet p99, ms |
|---|--:|--:|--:|--:|
| None | 9.6 | 3.9 | 49,000 | 156 |
| No `Shaper` | 8.4 | 3.3 | 43,000 | 124 |
| No short time slices | 9.6 | 4.0 | 48,000 | 179 |
| None | 10.3 | 3.9 | 52,000 | 119 |
| Background threads at niceness 10 | 11.4 | 3.6 | 59,000 | 110 |
| Rounds of up to 6 ms | 12.2 | 2.4 | 48,000 | 76 |
| None | 12.7 | 2.4 | 50,000 | 67 |
| **Every round 4.5 ms**, and hot entries gather for 100 ms | 14.5 | under 0.5 | 23,000 | 48 |
| Gathering for 200 ms, no `Shaper`, niceness 10, slices of 3 ms | 14.8 | under 0.5 | 26,000 | 40 |
| **None** | 15.1 | under 0.5 | 25,000 | 47 |

The last row has the same settings as the first. Clients' loops had been on their own threads, although engines were under half busy, so those nodes were not in rounds at all. Once pushed into rounds, they stayed.

**Cause.** A trial of rounds needs six ready sockets in a round's time. Rounds grow when the engine waits for a core, but that wait was measured only during rounds.
So a node outside them needed 6,700 events a second. A starved node finds several messages at each socket, and never counted so many.

**Chosen:** outside rounds, the engine reads its wait from the kernel (`RunQueueTime`). A starved node then needs 1,700 events a second.
Starting trials by the engine's CPU time instead would work on any system, but would also give them to a lone client on an idle machine.

**Its own gain**, in alternate runs on another idle machine:

```
bin/compare --runs 1 --quire LAUNCHER --case quire:150000 -- --rate 820000 --ramp 45s --warmup 60s --duration 20s
```

| build | quiet ack p50, ms | p99 | hot read p99 | verification |
|---|--:|--:|--:|---|
| Before (b5e18646), while the host withheld 100 s of CPU | 50.7 | 176 | 934 | Failed: 54,620 expired unread, and none was lost |
| After (1b7c7516) | 22.7 | 57 | 169 | Passed |
| Before | 26.5 | 77 | 220 | Passed |
| After | 19.5 | 51 | 157 | Passed |

All four were over the limit of 50 ms, and used 19.4 to 19.7 cores. So this shortens the tail, but doesn't bring 1.5 times the old rate within reach.

## What is left on thirty nodes

In rounds the 20 cores were still full, at 21.6 µs a message. The bytes, 68,000 requests and 7,400 rounds a second need about 2.6 µs by [the roofline's](../../benchmarks/README.md) unit costs.
One and a half times 744,000 a second would need 17.9 µs.

| part of the nodes' CPU | percent |
|---|--:|
| The kernel, in all | 34 |
| Copies, in the kernel and outside, and checksums | 18 |
| The storage thread: rewriting quiet batches, merging the index and surveys, in that order | 12 |
| Calls through interfaces | 3.5 |

No method of ours reaches 2%. Pauses of the collector took 18 ms at the median, and 33 ms at the 90th percentile. Each of these flags ran on six of the nodes:

| flags | median pause, ms | engines' user time ÷ kernel time | compiler's CPU seconds |
|---|--:|--:|--:|
| The launcher's | 18 | 2.17 | 11 |
| Inlining limits of 150, 1200 and 12 | 18 | 2.01 | 17 |
| Tenuring at once | 15 | 2.22 | 11 |
| The same, with two collector threads | 19, twice as often | 2.16 | 8 |
| The parallel collector, 400 MB young, tenuring at once | 15, 1.4 times as often | 2.21 | 10 |

None was adopted. Deeper inlining saves 7% of the engines' user time, but [once swamped crowded nodes](../experiments/choosing-a-collector.md), and that wasn't tried again.

## The ceiling of single messages

**The nodes bind, not the generator**, whose busiest thread was a quarter busy. Three six-core nodes that were offered 118,000 a second carried 103,000, with engines 83% busy and no wait for a core.
Not waiting for flushes changed nothing. Starting each flush at once as well raised that to 90%. Every write passes all three engines, and the clients keep only 500 in flight to a node, so probably one engine's long turn idles the others.

Nine tenths of an engine's time is in user code, and about 40% goes on committing entries. The samples lie on the first loads from each partition's rows, which points to cache misses. Two changes took some away.
Their shares are from a profile on a busy machine, and are upper bounds. Neither was timed afterwards.

| change | share of the engine's own work before |
|---|--:|
| Retention looks up a topic's limits only for a piece's first batch, or if it has a limit on bytes | 4.3% |
| A small table of producers has room for three times its rows, so they are moved a quarter as often. That costs some tens of KiB for each replica | about 2% |

## Bulk and standard

These are windows of 3 or 4 s in one run each, with the nodes of `benchmarks/cost`. The figures are µs for each message.

| switch | `bulk` | `standard` | its seconds' quiet p99, ms |
|---|--:|--:|--:|
| None, after 22 s of warm-up | 8.7 | 24.0 | 9 to 15 |
| No short time slices | 7.9 | 22.6 | 9 to 16 |
| No `Shaper` | 7.6 | 22.7 | 8 to 10 |
| Hot entries always gather for 2 ms | 7.7 | 23.3 | 7 to 9 |
| The same for 20 ms in `bulk`, and 10 in `standard` | 8.0 | 20.4 | 8 to 14 |
| A flush starts at once, not at the next round | | 25.1 | 5 to 8 |
| None, at the end | 7.9 | 22.0 | 6 to 12 |

Gathering saves a tenth in `standard`, but a default Java producer has only 80 KiB in flight to a partition, and would lose most of its rate. Earlier flushes buy the p99 with an eighth more CPU. Neither was adopted.

**No regression of `bulk` was found.** Its ratio went from 0.76 to 0.83 mostly because the old release's figure fell from 11.0 µs, [with steal](../experiments/cost-with-rounds.md), to 10.3. Ours went from 8.4 to 8.6, which is within its range.

## Built, and left out

[The patch](starved-nodes-and-rounds.patch) has both. Neither was timed.

| change | hoped for | why it is out |
|---|---|---|
| Checkpoints at least 0.3 s apart, up to 96 MiB | 2% of the CPU | Two cases of `SegmentReuseTest` fail. Probably a checkpoint then covers the bytes that they damage |
| Dying segments wait until their survivors fill more than a small file, which saves a second copy | 4% on thirty nodes | It exceeds the bound on disk space that `SpaceTest` checks |

# Threads on a crowded machine
<!-- index: Threads and CPU | a node with one shared core or less rests for 4 ms, and its threads don't interrupt each other -->

**Problem.** Thirty nodes on 20 cores [use 19.5 of them at any rate](../experiments/flat-throughput-measured-again.md), with a quiet p99 of 40 to 50 ms from 30,000 msgs/s to 600,000. So their sustained rate is mostly chance.

Twelve nodes on eight cores showed why. An engine ran for 0.7 ms each time that it woke, and waited 2.6 ms for a core. The compilers got 6% of the CPU, and waited four times as long as they ran.
A write passes through about a dozen such waits. [A rest of 2 ms](a-thread-for-every-loop.md#crowded-nodes) is shorter than that wait, so it frees no core.
`SchedulerHints` also gave the four threads on each node's write path slices of 0.3 ms, so that they go first when they wake. With 120 of them, they only interrupt each other.

## Options

Six nodes shared four cores of a busy machine, with 30,000 partitions. After 105 s of warm-up, a patched build changed its options every 7 s, for four rounds. Every message was verified.
A figure is the median of five seconds' quiet ack p99, in ms. "Batch" is Linux's policy under which a thread that wakes interrupts nobody.

| rest | after turns with | the write path's threads | 70,000 msgs/s | idle cores | 95,000 msgs/s | idle cores |
|--:|--:|---|---|--:|---|--:|
| 2 ms | 4 events | Short slices, as before | 47, 15, 54, 39 | 0.4 | 84, 72, 41, 36 | 0.3 |
| 2 ms | 4 | Slices of 3 ms | 32, 19, 36, 34 | 0.5 | | |
| 2 ms | 4 | Batch | | | 39, 34, 19, 31 | 0.4 |
| 3 ms | 4 | Batch | | | 28, 34, 28, 49 | 0.6 |
| 3 ms | 2 | Batch | 24, 23, 27, 26 | 1.0 | 41, 34, 29, 27 | 0.5 |
| 4 ms | 4 | Short slices | 40, 23, 30, 29 | 1.0 | 61, 40, 21, 34 | 0.7 |
| **4 ms** | **4** | **Batch** | | | **28, 26, 29, 47** | **0.7** |
| 4 ms | 2 | Short slices | 48, 33, 25, 22 | 0.7 | | |
| 4 ms | 2 | Slices of 3 ms | 28, 23, 36, 30 | 1.0 | | |
| 4 ms | 2 | Batch | | | 36, 30, 31, 28 | 0.9 |
| 6 ms | 2 | Short slices | 31, 33, 31, 31 | 1.5 | | |

- **The batch policy by itself** lowered the p99 in all four rounds, and halved it in three. It frees little CPU.
- **The longer rest by itself** frees a tenth of the cores or more, and lowered the p99 in seven rounds of eight. It costs in the one round in which cores were to spare: 23 ms against 15.
  On thirty nodes, in one run each, it kept the limits at 477,000 msgs/s within 150 s, and held 577,000. With 2 ms, the search had reached 354,000 after 280 s.
- Together they are no better than the policy alone at this rate, within the noise, and leave more room. Resting after smaller turns gained nothing clear, and would slow a lone client.

**Chosen.** Both, for a node that is told of a share of one core or less and can run on more. `quire cluster up` tells its nodes so when it has no more cores than nodes.
Nodes with two cores are as they were, since none of this was measured on them. **The two changes haven't run together on thirty nodes.**

## A wrong guess

We took those nodes to have four loops for clients, since they see 20 cores, and tried `clients.threads=1`. They were already giving all connections to one. The other three only held three quarters of the memory for requests.

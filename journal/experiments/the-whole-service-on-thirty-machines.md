# The whole service on thirty machines
<!-- index: Measurements | the target rate with TLS, logins and every tenant on its own connections, beside the relay -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

**The question.** Do 30 four-core nodes hold 1,500,000 msgs/s for five minutes, with TLS, logins, and 30,000 tenants on their own connections?
Every hot tenant must keep up, and quiet tenants' p50 and p99 must be within 1.3 times [the relay's](../../benchmarks/floor/README.md) on the same machines.
The aims are a p99 under 50 ms, and 2,000,000 a second. A node is killed and the cluster rolled under that load, and every message is verified.

**Why one machine can't answer it.** Thirty nodes on 20 of its 32 cores [reach 820,000 msgs/s](cost-with-a-shorter-tail.md), without TLS, with 6,000 connections, and with no disk or network.
[The earlier runs on separate machines](thirty-machines.md) had no TLS and shared their connections.

**The plan.** Thirty machines for the nodes, and 24 for the load: with eight, the relay's own p99 doubled. `benchmarks/fleet` and the relay take turns.
Tuning, if it is needed, uses six nodes at a fifth of the rate.

**The answer is no.** The rate was carried and verified, but too slowly. Quire wasn't offered 2,000,000.

The machines were virtual, and their traffic went through tunnels that took about 1.3 of each one's four cores. Processors differ up to twofold between sets, and hosts took cores at times.
Nodes had `-Xms2g -Xmx2g -XX:+AlwaysPreTouch`, and generators 4 GB and ZGC. Quire and the relay flushed to the same disk. Zipf was 0.3.

## The first set, with build 4ecd9dfd

In this order, one run each:

| | offered | seconds | carried | quiet ack p50, ms | p99 | hot read p99 | verified |
|---|--:|--:|--:|--:|--:|--:|---|
| Relay | 1,500,000 | 45 | all | 14 | 50 | 130 | |
| Quire | 1,500,000 | 300 | all | 44 | 354 | 1,458 | All 518 million |
| Relay | 1,500,000 | 45 | 1,408,000 | 22 | 501 | 21,317 | |
| Relay | 2,000,000 | 45 | 1,977,000 | 26 | 151 | 7,096 | |
| Quire, with one machine lost and another node killed for 5 s | 1,500,000 | about 460 | 1,479,000 | 55 | 307 | 111,673 | **Failed: 354,288 of 713 million expired unread.** None was lost, repeated, reordered or changed |

After the first row, one node's host took 2.3 of its four cores. So the first relay had better machines than Quire, and the other two fell behind and don't count. No ratio from this set is fair.
Quire moved every hot partition off that node, but left it its quiet journals, whose commits took 130 ms on average, against 39 on the median node. A thirtieth of the tenants is enough to set a p99.
One hot write waited 12 s. Collections took 0.3% of the time, and don't matter.

**The last row.** A machine vanished between runs, so the cluster was never healthy, and the rolling restart never began. Hot partitions were falling behind before the kill, and some were 240 s behind
by the end. Their retention is 10 s. Quiet writes waited up to 10 s around the kill, when two nodes were down. The median machine still had 1.4 idle cores.

## What was Quire's: an engine that never rests

The median engine ran for 0.72 of the time, and waited for a core for 0.17. It [gives its clients' loops back](../decisions/working-in-rounds.md) only at 0.9 of a core, which it could never get.
So it did all the TLS for clients and for hot links, seven tenths of its profile, while other cores idled. It flushed about 200 times a second, so a round took 5 ms instead of 0.9.

Six nodes and five load machines then tried switches while the load ran. These machines were slower: at 300,000 msgs/s even the relay had a p99 of 477 ms, and Quire's hot partitions fell over 40 s behind with every switch.
That run was stopped unverified. At 210,000, the switches took turns of 7 s, three times over, and all 150 million messages were verified. Figures are those of each turn's median second.

| at 210,000 msgs/s | quiet ack p50, ms | p99 | cores of the engine and those loops |
|---|---|---|--:|
| The relay, over 10 s | 23 | 61 | |
| As built; the compiler was still busy in the first turn | 72, 33, 37 | 175, 75, 91 | 0.75 |
| Without `Shaper` | 35, 32, 36 | 79, 72, 88 | 0.76 |
| Rounds that don't grow, and no gathering of hot entries | 33, 34, 37 | 74, 75, 90 | 0.78 |
| Waiting counts towards the 0.9 | 28, 21, 23 | 74, 96, 59 | 0.85 |
| 0.6 instead of 0.9 | 24, 29, 23 | 58, 78, 54 | 0.88 |
| **All loops on their own threads** | 25, 18, 21 | 52, 42, 44 | 0.92 |
| That, without `Shaper` | 21, 18, 21 | 49, 41, 50 | 0.90 |
| That, with rounds that don't grow | 24, 20, 21 | 59, 56, 64 | 1.01 |

We had suspected `Shaper` and the growing rounds too, and were wrong.

`Saturation` (7ac292a7) gives all loops back while the engine shares its core and never rests, unless it waits so much that no core can be idle. On those six machines it did so on every node.
That one run of 40 s, on new processes, gave 33 and 126 ms and verified every message. **It hasn't run on thirty machines.**

## The second set, with build ce188bff

It lacks `Saturation`. Its nodes ran without the archive of classes, which only speeds up their start.

| | offered | seconds | carried | quiet ack p50, ms | p99 | hot read p99 | verified |
|---|--:|--:|--:|--:|--:|--:|---|
| Relay | 1,500,000 | 25 | all | 19 | 83 | 371 | |
| Quire | 1,500,000 | 300 | all | 39 | 183 | 6,455 | All 495 million |
| Relay; two load machines connected too late, so it doesn't count | 1,376,000 | 25 | all | 13 | 56 | 124 | |
| Quire, with a node killed for 5 s; three load machines were too late | about 1,300,000 | 200 | not totalled | | | | All, on the other 21 |

Quire's p50 and p99 were 2.1 and 2.2 times the first relay's. One hot write waited 28 s. The median engine again ran for 0.68 and waited for 0.19, beside 1.45 idle cores. Hosts took 0.17 of a core from the median node, and 0.78 at most.

In the two seconds after the kill, the worst load machine's quiet p99 was 0.6 and 0.9 s. The slowest write rose from 0.6 to 3.1 s, and was back after nine seconds. Later some hot partitions fell 29 s behind.
**No node was rolled.** Other nodes' replicas kept dropping out of sync, so the cluster wasn't healthy until the load had ended. `benchmarks/fleet roll` has only restarted three of five nodes on one machine.

## Not traced

- On full machines, relief from hot load may feed itself. The controller cut the shares of nine nodes of 30 in the second set's five minutes, and took all hot load from three of six, which leaves more for the rest. A share returns after 600 s at the soonest.
- Once, `quire status` said that two nodes were out of touch on the peer port, and 17 journals had two copies in sync. Neither node logged why. One of the two machines was the one that later vanished.

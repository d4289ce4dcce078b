# Kills, an upgrade and a lost zone on thirty nodes
<!-- index: Replication and health | what clients see through the front door, at half the sustained rate -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

[The results](figures-of-earlier-releases.md#failover-and-restarts) have the commands. This is every trial of build 30d51dbe, in ms.

| event | stall | until the node is known to be down | until new leaders serve |
|---|---|---|---|
| `kill -9` | 414, 285, 319 | 149, 87, 78 | 322, 182, 179 |
| The same of the active controller | 420, 420, 426 | 315, 258, 301 | 400, 347, 396 |
| Upgrade of five nodes, then the active controller | 198, 193, 408, 340, 346, 162 | | |
| A zone is frozen | 4,129, 4,489, 4,178 | | |
| The next controller's restart, from its start | 1,601, 1,887, 2,235 | | |

- The run with the kills ended early, so its messages weren't verified: a stock producer gave no report, probably because the script had chosen an older JDK. The other run verified all 141,909,459.
- In five of the six upgrades the longest stall came as the node left, and not as it took its journals back. It is no shorter than after a kill. The cause wasn't traced.
- The new controller demoted the frozen zone's nodes for `broken_links` before it fenced them.
- Build 844615a, at 152,000 messages a second and with no door, had medians of 189 ms for a kill, 383 for the controller's and 231 for a rolling restart.

## Where the time goes

- **A zone.** Nine nodes on four busy cores, one trial: a new controller led 0.77 s after the freeze, and fenced its predecessor at 1.47 s. It fenced the zone's other nodes only at 2.39 s,
  because it counts their 1.5 s of silence from its own election. The door's keeper waits for that verdict. Giving the predecessor's rack the predecessor's deadline might save those 0.9 s. It hasn't been tried.
- **A restart.** On thirty nodes, the controller moved a stopping node's 15 journals 13 ms after it began to stop, and all had new leaders serving at 54 ms. The longest write waited 137 ms. The rest wasn't traced.
  About 55 threads were runnable on 32 cores, and the slowest write of a second without a stop took about 40 ms.

## Frozen and sick nodes

Build 4ecd9dfd. The cores ran for 12,420 s and waited 395 s for their host.

| event | trials |
|---|---|
| A frozen node, Java's stall in ms | 2,272, 2,142, 2,164 |
| librdkafka's | 2,684, 2,521, 2,563 |
| kafkajs's | 2,442, 2,338, 2,250 |
| The load generator's | 5,439, 2,376, 2,441 |
| A slow disk: ms until demoted; the last late second | 4,035, 3,826, 3,772; 5, 5, 5 |
| Lossy links: the same | 5,650, 7,399, 7,400; 7, 11, 9 |
| A restart on the same build, stall in ms | 137, 157 |

The first frozen node was the active controller, and the generator still had 1.5 million messages waiting from its warm-up. That took another 45 s to clear, with under a fifth of the CPU idle.
A limit of 470 s ended the run during a third restart, before its verification.

## A failed run of frozen and sick nodes

Build 1c7f15e4 had the same command with `--event pause-stock --event sick-disk --event sick-links`. It ended after 248 s, in its first trial, with "waited 120 s for the clients to catch up".
The machine's cores ran for 4,031 s and waited 2,919 s for their host, against about 1 s of waiting in the runs with three nodes just before. This load needs about 26 cores, so it may never have been held.
No logs were kept, so a fault of Quire's isn't ruled out. The run above suggests that the warm-up's backlog never cleared.

Three nodes on four shared cores, at 500 messages a second through the door, had one trial of each (build aa662071):

| event | result |
|---|---|
| A frozen leader, under default Java, librdkafka and kafkajs | Stalls of 2,092, 2,113 and 2,341 ms, and no failed send |
| A slow disk | Demoted after 4.4 s. The last second with a late quiet p99 was the fifth |
| Links that lose a tenth of their packets | Demoted after 6.8 s. The last was the eighth |

## Smaller runs, on eight shared cores

One trial each, through the door. Six nodes at 30,000 messages a second:

| event | result |
|---|---|
| A frozen leader, under default Java, librdkafka and kafkajs | Stalls of 1,951, 2,104 and 2,189 ms, and no failed send |
| Each of one node's flushes takes 100 ms | Demoted after 4.3 s. The last second with a late quiet p99 was the sixth |

For ten minutes, five nodes on four cores were offered 400,000 messages a second, and took 258,000 (`--event calm --watch 600`). No leader changed, nobody was demoted or fenced,
and the door marked no node down. Of 369 connections, 23 had ended by then. Java's clients close theirs after nine idle minutes, but that run didn't record who closed them. `calm` now does.
Consumers fell behind the run's retention of 8 s, so 13 million messages expired unread. None was lost, repeated or reordered.

Build 4ecd9dfd repeated those ten minutes, and took 164,000 a second. Again no leader changed, and nobody was demoted or fenced. Again 23 connections ended, of 364.
Sampling `ss --info` each second showed that all had been idle. Clients closed 16 after 539 or 540 s, which is Java's `connections.max.idle.ms`. The other 7 ended after 603 or 604 s, which is the nodes' idle timeout of ten minutes.
Of 107 million messages, 15 million expired unread, so the load's verification failed. None was lost, repeated or reordered.

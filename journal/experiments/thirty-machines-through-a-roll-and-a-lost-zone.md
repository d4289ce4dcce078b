# Thirty machines through a roll and a lost zone
<!-- index: Measurements | the whole service with a group for each tenant, calm and through faults, after load control was reworked -->

**The question.** With load control reworked, do 30 nodes of four cores, with 150,000 partitions and 30,000 tenants that each have a group, keep these bars at the highest rate up to 1,500,000 a second that [the relay](../../benchmarks/floor/README.md) holds on the same machines?

- When calm, the quiet p99 is within 1.3 times the relay's.
- Through a whole roll and a zone's loss of power, no write waits 10 s, and hot tenants catch up within a minute.
- Every message is verified, and no sound node is cut or told to check its disk.

Where does the time go, when calm and in a backlog, and what do writes wait for? Does the threads' niceness help or hurt where other processes share a node's cores?

**Why one machine can't answer it.** It has no network, its nodes share one disk, and it can't give thirty nodes four cores each, nor hold 120,000 connections with TLS. Niceness made no difference there.

**The smallest cluster that answers it** is thirty machines for the nodes, since the bars are about that size, 24 for the generator, as [before](where-the-time-goes-on-separate-machines.md), and one for stock clients.

**The answer is no.** Nothing was lost, repeated or reordered, and no node was told to check its disk. Every other bar was missed, or, for sound nodes that are cut, is in doubt.

## The set-up

`benchmarks/fleet` ran on virtual machines of four cores, with the nodes in three racks, TLS and logins, and no bucket or front door. The network had a round trip of 2 ms and an MTU of 16,000. Its tunnels took over a core of each machine, at a higher priority than the node.
The groups read topics of their own, so there were 300,000 partitions in all. The generator's clients timed out after 5 s. Beside it, 120 tenants had Java's own producer and group consumer, which timed out after 3 s.
The disks had 8 GiB, so hot topics kept 20 s (30 s in the first run) and quiet ones ten minutes. **Each row is one run.**

## Calm

| | offered | carried | quiet ack p50; p99, ms | hot read p99, ms |
|---|--:|--:|---|--:|
| Relay, 14 s | 750,000 | all | 13; 79 | 225 |
| | 1,000,000 | 986,000 | 17; 184 | 2,247 |
| | 1,250,000 | 1,227,000 | 23; 144 | 3,704 |
| | 1,500,000 | 1,420,000 | 31; 167 | 5,526 |
| **Quire (5ffbee98), 60 s;** all 79 million verified | 750,000 | all | **29; 118** | 1,073 |
| Relay again, 30 s | 750,000 | all | 14; 61 | 194 |

So the rate was 750,000. Quire's p99 is 1.5 and 1.9 times the relay's, and its median twice. Both are pooled over all generators. The relay has no TLS or groups. Groups' commits had a p99 of 177 ms.

**Nineteen nodes were cut** as later than their peers, 123 times in 35 minutes, the faults included. [Six of them](../decisions/no-sound-node-is-cut.md) were before any fault, and three of those may have been sound.

**Niceness made no difference to clients.** It was switched off and on for 15 s each, five times, on all nodes together.

| | off | on |
|---|---|---|
| Quiet ack p99 of the median generator's median second, ms | 117, 94, 81, 86, 78 | 107, 82, 84, 97, 70 |
| The median engine waited for a core, part of the time | 0.43 to 0.45 | 0.39 to 0.41 |

## A zone loses power for 50 s

Its machines answered with resets meanwhile. A silent zone wasn't tried.

| | 5ffbee98 | 0447f64d, on worse hosts |
|---|--:|--:|
| The most that a host took beforehand, cores | 1.5, and then 0.5 | 2.4, 2.1 and 1.0 |
| Quiet ack p99 beforehand, in the median second, ms | 70 to 117 | 214 |
| A stock client's longest write while the zone was away; after its start, s | 9.1; 6.5 | 29; 38 |
| The generator's longest quiet write; hot write, s | 45; 138 | 122; 145 |
| From the zone's start until hot tenants had caught up, s | 215 | 215 |
| Verified | All 365 million | 117,416 of 273 million expired unread |

The first run lost the active controller too. The second build has the planner's fix below, a slower return for a late node, and a steadier window. Its nodes had run for three minutes.
**It was no better, and the runs can't tell the build from the hosts.** The relay's p99 just after it was 87 ms. Stock clients verified all their 1,597,303 messages, over all runs.

**The planner fed a node that was holding its tenants back.** In the first run one node returned late, so its neighbour led twice its share of quiet journals. Its quiet writes were late, and its window was shut 0.93 of the time.
So it carried little, and the planner took it for the coolest. Within a minute it had 76 of the 300 hot partitions, and carried 23 MB/s of them, while the median node had 8 and carried 20. That ended only when the late node took its journals back. 5fa5c0e6 moves no load onto such a node.

**That fix isn't enough.** In the second run, the node whose host took most had been cut to 16%. It had its whole share back 21 s after the zone was lost, while it stood in for a neighbour, and wasn't cut again for three minutes.
Meanwhile it went from 15 hot partitions to 33 in 40 s, and carried 5 MB/s of them. Why wasn't traced. In the first run too, both of the weakest nodes had their whole shares back within 20 s of the loss.

## Where the time goes

The limit is the relay's 14 ms for the median write and 61 to 79 for the slowest 1%, and a backlog that drains at 1,200,000 to 1,400,000 a second, which is what the relay carried. These are of 5ffbee98. Each cell has the median machine, the ninth decile and the last.

| | calm, 60 s | the zone returns, 30 s | one node is overfed, 37 s | draining, 35 s |
|---|---|---|---|---|
| Carried, msgs/s | 750,000 | 681,000 | 624,000 | 927,000 |
| Quiet ack p99 in the median second, ms | 98 | 282 | 150 | 152 |
| Cores computing | 0.93; 1.08; 1.24 | 1.20; 1.39; 1.64 | 0.95; 1.20; 1.28 | 0.98; 1.15; 1.19 |
| Cores in the kernel, with the tunnels | 1.79; 1.85; 1.90 | 1.67; 1.76; 1.80 | 1.72; 1.79; 1.85 | 1.77; 1.84; 1.89 |
| Cores idle | 1.13; 1.28; 1.40 | 0.96; 1.21; 2.28 | 1.13; 1.30; 2.28 | 0.99; 1.21; 1.23 |
| Cores that the host took | 0.16; 0.37; 1.47 | 0.27; 0.54; 0.73 | 0.17; 0.39; 0.49 | 0.22; 0.41; 0.61 |
| The node's threads ran, cores | 1.25; 1.37; 1.52 | 1.51; 1.73; 2.01 | 1.26; 1.49; 1.55 | 1.31; 1.44; 1.50 |
| They waited for a core | 1.94; 2.48; 3.38 | 2.82; 3.70; 5.74 | 1.94; 2.65; 2.94 | 2.17; 2.78; 3.00 |
| The engine ran | 0.30; 0.31; 0.34 | 0.29; 0.31; 0.33 | 0.32; 0.34; 0.37 | 0.31; 0.32; 0.33 |
| It waited for a core | 0.40; 0.48; 0.51 | 0.40; 0.49; 0.50 | 0.41; 0.45; 0.47 | 0.42; 0.47; 0.48 |
| The disk was busy | 0.21; 0.24; 0.32 | 0.18; 0.21; 0.23 | 0.21; 0.23; 0.26 | 0.20; 0.24; 0.24 |
| Sent, MB/s | 90; 98; 122 | 101; 119; 135 | 73; 77; 134 | 102; 117; 133 |
| Flush p50, ms | 0.8; 1.4; 3.4 | 0.9; 1.7; 4.5 | 0.8; 1.3; 1.6 | 0.9; 1.5; 1.8 |
| Commit p50, ms | 20; 27; 40 | 46; 69; 152 | 17; 24; 58 | 27; 43; 53 |
| Commit p99, ms | 74; 177; 316 | 348; 2,049; 4,051 | 56; 120; 1,999 | 140; 315; 2,767 |
| Changes of in-sync sets, a minute | 0 | 19; 32; 64 | 0; 0; 4 | 0; 0; 7 |
| **Part of the time in which some hot write waited,** by `quire_write_wait_seconds_total` | | | | |
| For the window | 0; 0.17; 0.36 | 0.13; 0.65; 0.94 | 0; 0.03; 0.93 | 0.09; 0.28; 0.83 |
| For a link | 0; 0.06; 0.11 | 0.22; 0.71; 0.93 | 0.02; 0.06; 0.88 | 0.09; 0.33; 0.72 |
| For a follower's flush | 0; 0; 0.02 | 0.01; 0.16; 0.72 | 0; 0; 0.13 | 0.01; 0.12; 0.35 |
| For its journal's share | 0 | 0; 0.03; 0.61 | 0; 0; 0.01 | 0; 0.07; 0.16 |
| For a returning follower | 0 | 0; 0.01; 0.38 | 0 | 0 |
| Some quiet write waited for a link | 0; 0.06; 0.13 | 0.17; 0.79; 0.94 | 0.02; 0.06; 0.93 | 0.08; 0.35; 0.74 |

No other cause passed 0.03.

- **When calm, the machines wait for their cores.** A commit takes 24 times as long as a flush, and on the median node the counter shows no wait at all. The engine waits for a core longer than it runs, while one core idles.
- **A backlog is a tail.** The median node holds little back. The last tenth send about 135 MB/s, whatever the phase, and wait for their links and windows. By inference that is all their tunnels carry, so only spreading the load helps.
- **The last ones were last** for a slow host when calm, and for more work after the fault: they stood in for a neighbour.

## The roll

All thirty nodes were restarted in 1,050 s, the last 18 onto 5fa5c0e6. **It was harsher than [the manual's](../../docs/operate/upgrades.md).** Each stop waited for `safe-to-stop`, but for health only 15 s, or 60 s before six of them. Health came in time for three of those six, and for no other.

**The longest wait of a write was 15 s for a stock client, and 94 s for the generator,** whose quiet tenants waited up to 91. Waiting for health didn't cure that: in the best three minutes, with the longer waits, they were 3.8 and 43 s.
In half of the roll's seconds some stock client waited over 0.5 s. The 15 s were at the return of a node whose host took half a core. Hot tenants had caught up 85 s after the last start.
**Of 933 million messages, 199,326 expired unread,** and so weren't verified. Hot readers were more than the 20 s of retention late.

**What binds is the logins at a returning node.** It needs about 4,300 connections back, and is cold.

| in the two minutes after a node's start | least | median | most |
|---|--:|--:|--:|
| Connections that it accepted, on 24 nodes | 5,400 | 27,000 | 73,000 |
| Seconds with under 0.3 of a core idle | 15 | 40 | 98 |
| In those, cores of the compiler | 0.48 | 0.65 | 0.83 |
| Of the other threads, logins among them | 0.19 | 0.36 | 0.45 |
| Of the clients' loops | 0.32 | 0.39 | 0.50 |
| Those loops waited for a core | 1.17 | 1.35 | 1.49 |

So five logins in six were wasted. Up to 31,000 sockets were then in `TIME_WAIT` on the node, which suggests that it closed most of them. It has 1,250 places for logins under way, at 20,000 open files, and a newcomer displaces the oldest.
The generator shares the blame: it may have 1,536 under way at one node, and counts its own queue towards the timeout. Which of the two matters more wasn't traced.

On nine of the returns niceness was off, and on the nine between them it was on. The medians were 24,000 and 30,000 connections, and 31 and 41 s. The ranges overlap almost wholly, so that is no cure.

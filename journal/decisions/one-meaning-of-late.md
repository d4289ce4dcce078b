# One meaning of late
<!-- index: Threads and CPU | tenants give way only to most commits, a delay that isn't theirs is set aside, and each loop was switched off by itself -->

**Problem.** A review of the design found three faults in how a node judges its quiet writes, each by driving the real classes with a model.

- A node counted as overloaded, in its metric and to the controller, when a *tenth* of its commits were slow. The windows close only when *most* are.
- A window that had closed in vain went on being cut, to a quarter, and closed again every 30 s. With quiet commits of 63 ms that load didn't cause, hot tenants never caught up.
- Nothing showed which of six things held a write back.

**Chosen.** `QuietDelay` gives the one verdict, and [load control](../../docs/internals/load-control.md#overload) has the rules. `WindowSize` has lost its three timers.
When the windows have closed in vain, the delay that remained is set aside for 30 s. `quire_write_wait_seconds_total` counts waits by cause.

| in `WindowSizeTest`'s model: 63 ms whatever the load, for 90 s | before | after |
|---|--:|--:|
| What a tenant may have in flight, for most of the time | 2 MiB | 8 MiB, in over 750 of 900 ticks |
| Counted as overloaded | Whenever a tenant waits | Under 6 s |

The review proposed no cuts at all for those 30 s. A flood on a slow disk far away would then have added 160 ms. Now it adds 25.

## Delays that wander

The first version set a delay aside after sixteen cuts that hadn't been made up. On thirty virtual machines at a calm 750,000 a second, quiet commits wandered around the aim. The five worst nodes then held hot writes back for 9 to 14% of the time, and some waited 3.9 s.
After a zone had failed, one node counted as late for most of 100 s, and led 30,000 messages a second where it had led 44,000.
A window could hover at its least without ever reaching that count. A model with such delays, which `InFlightWindowTest` now has, showed that this was **worse than 0.4.0**.

| when a delay is set aside | a tenant of 25 MB/s is over 1 s behind, as a part of the time, for a usual delay of 26; 35; 63 ms | quiet p90 beside a flood in quiet journals on the capped link below, ms, for five seeds |
|---|---|---|
| Never: 0.4.0's respite | 0.08; 0.18; 1.00 | 151 to 253 |
| After sixteen cuts | 0.12; 0.15; 0.23 | 78 to 113 |
| After five late ticks at the least size | 0.03; 0.05; 0.05 | |
| That, and for twice as long at each relapse | 0.01; 0.03; 0.05 | 178 to 285, for three seeds |
| That, counting only ticks whose commits began under the closed window | 0.02; 0.04; 0.06 | 119 to 245 |
| **That, and only the least delay since the first cut is set aside** | 0.02; 0.05; 0.08 | 117 to 194 |

The sooner a node excuses its tenants, the sooner it also excuses a flood: its closed window leaves other nodes' floods in its commits' way, probably. The last row is better than 0.4.0 in both columns. **It hasn't run on those machines.** The tables below are of the first version.

## Each loop, switched off by itself

**The windows,** in the simulator's `CappedLinksTest`: three nodes with links of 3 MB/s, offered 1.3 times that. Each cell is the part of the link that was carried and the quiet p90, for three seeds.

| the window | a flood in hot journals | a flood that stays in quiet journals |
|---|---|---|
| **Follows the verdict** | 0.88 to 0.89; 11 to 16 ms | 0.64 to 0.66; 92 to 136 ms |
| Fixed, and whole | 0.90 to 0.91; 30 to 47 ms | 0.95 to 0.96; 607 to 609 ms |
| Fixed at a quarter | 0.87 to 0.88; 11 to 15 ms | 0.95 to 0.96; 156 to 158 ms |
| Fixed at a 32nd | | 0.44 to 0.53; 38 to 43 ms |

Both stay. A fixed quarter does about as well on that link, but [carries a tenth less on nodes that are short of CPU](../experiments/where-the-time-goes-in-a-backlog.md#what-was-tried), and its delay grows as a link or disk narrows.
The quiet window's loop costs a third of such a link. A flood normally leaves the quiet journals within seconds, and the loop has no code or constant of its own.

**Background work,** on real nodes: `bin/failover peak` with three nodes, 20,000 messages a second, and links of 200 Mbit/s, of which that takes 115. A node is killed and returns. **Each row is one return,** and the pacer was still that of 0.4.0.

| background work gives way | cores a node | quiet p99 of the median second, ms | the worst | home after, s |
|---|--:|--:|--:|--:|
| **To a tenth** | 2 | 36 | 399 | 48 |
| To most, and what stays is set aside | 2 | 113 | 852 | 61 |
| **To a tenth** | 1 | 57 | 272 | 41 |
| To a tenth, and what stays is set aside | 1 | 166 | 1,860 | 56 |
| To most | 1 | 68 | 217 | 50 |
| To most, and what stays is set aside | 1 | 66 | 367 | 37 |
| The same, with an aim of 10 ms | 1 | 59 | 222 | 41 |

**A wrong guess** was that background work could share the tenants' verdict, and that was built first. The two worst rows both set a delay aside. On a narrow link the floors themselves make a queue, which was excused, and the work then added to it: commits stood at 85 ms for 30 s.
So the tenth stays, as a warning that only background work heeds. It has floors in place of an excuse. **The cost** is that on a network with a long tail, rewriting still runs at its floor.
On uncapped nodes of two cores at 130,000 a second, the two rules were alike: 3 and 0 bad seconds of 24 after a return.

With [the simpler pacer](a-simpler-pacer.md) and links of 240 Mbit/s, one cluster of one-core nodes then took four returns in turn. With the rates as they are, the p99 was 60 and 52 ms, and 36 of 45 and 29 of 44 seconds were bad.
With rates that are never cut, it was 68 and 62 ms, and 35 of 46 and 42 of 60. **So on a capped link they gain only about 9 ms,** since the pacer does the rest. They stay for disks and CPU, which no pacer sees, but that gain wasn't measured again.

**A follower's giving way** (`CatchUpRounds`) is deleted. It paused a follower's copying for up to 30 s after two rounds without gain. It never once applied in 5,815 ticks of copying, through a return on the capped link and one without.
A node that has returned leads nothing, so its quiet writes can't be late, and the senders pace the copies already. A running follower that is too weak to gain wasn't produced.

**`LightReaders`** stays. Without it, six of `BacklogReadsTest`'s eleven cases fail: a small read [waits 119 ms](a-gentle-return.md#the-loops-that-stay) beside a tenant whose reads take 16. That is a model, and no real node ran without it.

| named constants in these classes | before | after |
|---|--:|--:|
| Times | 18 | 14 |
| All | 41 | 37 |

## Five young nodes on four cores

In `FaultTest`'s `OLD_DISKS`, the hot producer gets only 500 to 900 messages a second after an outage. **It isn't load control.** In two campaigns of `OLD_DISK_MEETS_LAGGARD`, no write waited for a window, a journal's share, the disk or a returning follower in any tick.

| in the half minute after the nodes start | as they are | with no rests between turns |
|---|--:|--:|
| A hot commit's median, ms | 41 to 58 | 36 to 92 |
| A flush's, ms | 2 to 4 | 2 to 3 |
| The threads ran; waited for a core, s in the whole campaign | 232; 1,487 | 264; 1,735 |
| The longest wait after the fault, s | 24 | 29 |

Threads wait for a core six times as long as they run. The producer has five requests in flight, with 8 KiB for each partition, so its rate follows that delay. Only cheaper young nodes would help.

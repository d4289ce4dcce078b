# One budget for background work
<!-- index: Replication and health | catching up, backlogs and uploads give way to one fixed aim, and each has a floor -->

**Problem.** At 65% of the sustained rate, each return of a node kept quiet tenants over their limits for 12 to 23 s. Copying ran at 100 MB/s in its first round
and without limit in later ones, whatever that did to commits. Meanwhile backlogs, uploads, the feeding of a follower and copying each had a rule of their own,
which watched the slowest acknowledgement, waits for a core, the follower's answers and unflushed bytes.

**Chosen.** `BackgroundBudget`, which [load control](../../docs/internals/load-control.md#background-work) describes. It replaces `BacklogPace`, `UploadPace`,
the starvation test behind that, `FollowerFeed`'s backlog window and `CatchUpBudget`'s giving way.

| considered, by argument only | why not |
|---|---|
| 25 ms for the whole commit | Where a flush or a round trip takes longer, all work would stay at its floor for good. So twice the fastest commit is set aside. Unlike `BacklogPace`'s calm ticks, a minimum doesn't rise with load |
| Pacing copies at the node that copies | It leads nothing, so it has no quiet writes to watch. A message from its leaders would have had to wait for a new cluster version |
| Keeping that node out of all in-sync sets until it has finished | Commits would wait for fewer copies than they do today |
| One share for all kinds | A kind that costs little would raise it, and the next crowd would start at that height |
| One floor for all of a node's backlogs | [Tried before](pacing-backlog-reads.md): a crowd takes it from the consumer that needs it |

**What stays.** `CatchUpReadCredits` and `LightReaders` are fixed shares, and are now the floor of backlogs. `RejoinPace` slows producers on a full link, which no
pacing of background work can do, and [its simpler forms all failed](../bugs/replication/a-follower-never-gains-on-a-full-link.md) on real nodes.

## Figures

`bin/failover peak` with six nodes of two cores, TLS, and 2,000 tenants on their own connections. A node is killed, and started 10 s later.
The machine was busy with other work. At 200,000 messages a second, fb46cb6d was just over the limits when calm, so 130,000 is taken as 65% of the sustained rate.

| build | rate | calm quiet p99, ms | bad seconds after the start | quiet p99 then: median second, worst | all home after, s |
|---|--:|--:|---|---|--:|
| fb46cb6d | 200,000 | 56 | 26 of 36 | 59, 350 | 31 |
| With the budget | 130,000 | 36 | 4 of 28 | 39, 238 | 27 |
| The same again | 130,000 | 26 | 4 of 28 | 31, 103 | 28 |

The first row has another rate, so these don't show the budget's gain by itself. In the second row, one bad second came while the node copied, and three as its journals went home.

**Beside 0.3.0,** there is one trial of each at 130,000, taken while the machine was so busy that both missed the limits when calm. So their bad seconds say nothing.
This build also had [turns at reading](holding-hot-tenants-back.md), which were then left out. Each cell is the quiet p99 of the median second and of the worst, in ms.

| | calm | after the killed node's start | 6,000 logins | the next 35 s | two nodes rolled | longest stall in the roll, ms |
|---|---|---|---|---|---|--:|
| 0.3.0 | 96, 124 | 103, 356 | 71, 110 | 241, 979 | 93, 700 | 8,061 |
| With the budget and the new order | 72, 76 | 62, 122 | 133, 192 | 65, 181 | 75, 725 | 1,262 |

On a calmer machine, the logins gave 56 and 100, and all were in after 7.4 s. An empty disk, a long absence, a freeze, a lost zone, a slow disk and half a CPU weren't measured.

## Handing back

Each quiet journal that moves has its tenants refused once, and they then find the new leader and log in. That made about 165 retries for each journal, and two moved in each second.
The new process's first logins took 0.35 to 0.7 s. So hot journals now go first, and a busy quiet one has a second to itself.

**What went wrong.** With hot journals first for every node, a straggler in `SlowNodeTest` ended up overloaded. A node that has lately been slow now gets its lightest first, as before.

## The rules in 0.4.0

Each kind of background work has a rate. It is halved at each late tick, and grows by an eighth at each other tick in which the work wants more. It never falls under its floor (`Work`).

| work | paced at | floor, in MiB a second |
|---|---|---|
| Feeding committed entries to a follower that is behind | The leader | 16, and twice what those journals grow by |
| Copying partitions to one that is further behind | The node that is copied from | The same, counting those that wait for their turn |
| Consumers' [backlogs](../../docs/internals/storage.md#backlogs) | The node that reads | 32, and for each consumer twice what its partition grows by |
| Uploads, each counted as 4 MiB at least | The leader | 16, and twice what it appends |
| Reading uploads back | The leader | The same |
| Reading the bucket to rewrite objects; to check them | The leader | 8; 1 |

- **A journal that is short of copies isn't paced.**
- **Catching up is paced by the sender,** since a node that has just returned leads nothing, and only its neighbours see what it does to commits. Its first round also keeps to `catch.up.mb.per.second`.
- **A follower that gains nothing in two rounds** goes on only while the quiet writes that it leads are on time, for 30 s. Then it tries again (`CatchUpRounds`).
- **Three rules stand beside the budget,** which [can't do their jobs](a-gentle-return.md#the-loops-that-stay). `LightReaders` and `CatchUpReadCredits` say whose backlog goes first, and `RejoinPace` slows producers on a full link.
- **The disk's scrub** needs no pacing, since it always runs at [its floor](../../docs/internals/storage.md#damage).

`quire_background_allowed_bytes` shows each rate, and `quire_quiet_late_seconds_total` the late ticks. [The journal](one-budget-for-background-work.md) has the figures.

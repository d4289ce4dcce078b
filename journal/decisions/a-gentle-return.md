# A gentle return
<!-- index: Replication and health | what a bad second consists of, a floor that outruns all of a node's journals, and which loops stay -->

**Problem.** With [one budget](one-budget-for-background-work.md), a restart at 65% of the sustained rate still cost quiet tenants several seconds, and a rolling restart a third of them.
A long absence had never been tried.

Every figure is one run of `bin/failover peak` on a 32-core virtual machine that was busy with other work.

## What a bad second consists of

Six nodes of two cores, TLS, 2,000 tenants on their own connections, and 130,000 messages a second, at 840036a7. The calm quiet p99 was 17 ms.

| event | bad seconds | longest stall, ms | what the logs and each thread's CPU showed |
|---|---|--:|---|
| A kill | 1 | 659 | New leaders served after 190 ms. Then 330 tenants logged in twice each |
| Copying, for 21 s | 2, at 50 and 56 ms | 96 | The other nodes went from 0.85 to 1.1 cores or more |
| Handing back five hot journals | 0 | 172 | |
| Handing back ten quiet ones | 4, at 52 to 72 ms | 297 | Each has 33 tenants, whose logins cost the new leader about 7% of a core on each of two threads |
| Three nodes rolled | 21 of 66 | 1,212 | Each stop is a kill's crowd of logins. For some ten seconds other programs were taking the cores too |

**Part of that is the generator.** It dealt tenants to its threads in turn, as the cluster deals topics to nodes. With six of each, all of a node's tenants shared one thread, which derived
their passwords one after another. It now shuffles them, and derives each password once; a later login waits as long as that takes. So figures from before and after can't be compared.
It still needs cores: with two for it, a kill stalled for 1.9 s, and it named itself the bottleneck.

| considered, and not built | why |
|---|---|
| A stopping node hands over a journal at a time | It shortens the stall, but may turn one bad second into two. No clean run was had that could decide it |
| The old leader forwards for its connected tenants | It would put every client's writes on the path that today serves only producers without idempotence |

## Copying didn't outrun the producers

Three nodes, one of them on a real disk, each sent 150 MB/s in messages of 4 KiB. That one was away for 70 s, and was still behind 130 s after its start, though allowed 400 MiB/s.
Only 8 of those seconds were bad. A log of each round of copying, at 110 MB/s, showed three causes.

| cause | evidence | change |
|---|---|---|
| The floor was twice the growth of the three journals that were being copied, while twelve more waited and grew | On starved nodes that were sent 48 MB/s, copying began at 40 MiB/s | It counts every journal that a running replica is missing from |
| A node that rests between turns read 128 KiB from a link in each | 65 MiB/s from one source, with no late tick and a budget of 130 | Links are read more at a time, which was done for another reason |
| `catch.up.mb.per.second` was 100 | By arithmetic: after three minutes at 150 MB/s, first rounds alone take ten minutes | It is 400, which makes that 80 s |

With all three changes, nodes that were starved, late at every tick and sent about 90 MB/s copied 5.6 GB in 40 s. Before, well-fed ones copied 2.3 GB in 30 s. The changes weren't timed one by one.

**Wrong guess.** We suspected the returning node's checkpoints, which stop copying when they fall behind. They never did.

## One patience

`HandoverThrottle` waited a minute for a node that was behind, an hour if it copied 4 MiB a second, and five seconds if it was late. Now a node gets nothing while it copies at all, and
otherwise one journal in five seconds while it is behind or late. That removes three constants, and no node leads because an hour has passed.

**What went wrong.** The minute had also covered a node that is still taking on very many replicas, which is behind and copies nothing. `LargeStartTest` caught that, and such a node now gets no journal.

## The loops that stay

Each was switched off with [this patch](a-gentle-return.patch), which also holds the measurements. They run the real classes on simulated time, so they show the mechanism, and no real node's delay.

| without | case | with it | with the budget alone |
|---|---|---|---|
| `LightReaders` | A small read's median and longest wait, beside a tenant whose reads take 2 ms, while quiet writes are late | 0 and 0 ms | 7 and 27 ms |
| | The same, 16 ms | 0 and 0 ms | 119 and 222 ms |
| | The same, 100 ms | 0 and 100 ms | 800 and 900 ms |
| `CatchUpReadCredits` | A consumer 100 MiB behind a partition that grows by 50 MiB a second, beside 200 other backlogs. The budget's floor was given that growth | Level within 3 s | 594 MiB behind after 10 s |
| `RejoinPace` and `RejoinBudget` | A follower restarts while producers fill the leader's link, with one journal and with three | Back after 16 and 22 s | Still out after 180 s |

The budget limits a kind of work as a whole, so it can't say who within that kind goes first, and it never slows producers.

Pacing whenever the link is full, without `RejoinPace`'s turns, brought the follower back sooner: after 13 and 17 s. But a follower with a narrow link of its own then left 132 of 200 writes waiting, where none had.

## Not measured

[Later runs](../experiments/faults-at-peak-on-own-cores.md) timed a rolling restart, and a return after 90 s. That leaves open the return after three minutes, and `--thirty`, which has only been run with three nodes.
The return after three minutes needs about 85 GB of memory, and 35 GB in `DIR`:

```
bin/failover peak --nodes 3 --node-cores 4 --tenants 3000 --hot-tenants 6 --rate 150000 --retention 200s --patience 200 --on-disk DIR --steps calm:5,kill:3:180
```

## The door's watchers

The door asks three nodes for the controller's verdicts, a third of the list apart. With nine nodes numbered across three zones in turn, all three were in one zone, whose loss would have left the door to its slower checks.
They are now chosen by rack. This was found by reading.

## The throttle, switched off

One cluster of six nodes with two cores had a switch patched into `HandoverThrottle`, and restarted a node in each mode. It carried 170,000 messages a second, for 2,000 tenants, of which 40 also had Java's clients.
The figures are of the return alone. Each is one restart, on a host that other programs shared.

| a node gets its journals | bad seconds | worst quiet p99, ms | generator's longest wait, ms | Java's, ms | ready after SIGTERM, s |
|---|--:|--:|--:|--:|--:|
| Each as soon as it is in sync there | 3 | 1,753 | 1,819 | 350 | 7 |
| All at once, when it has caught up | 1 or more | 494 or more | 1,073 or more | 471 | 10 |
| **As in 0.4.0** | 0, 1 | 47, 50 | 199, 187 | 241, 292 | 25, 25 |
| Two places a second, once it has caught up | 0 | 47 | 315 | 246 | 20 |

The next stop began two seconds into the second row's return, so only those two count.

**So the pace earns its place.** Without it the new process filled both its cores for 1.5 s: a third of a core went to the compiler, another to handshakes, and the engine waited for a core longer than it ran.

**Two of its rules seemed not to, and were deleted.** One slowed the return while the node committed later than its peers. That was a second answer to what capacity already judges, and such a node got all its journals anyway. The other allowed only one journal in the first second.
Without it, the first hot journals' slowest write took 315 ms instead of 138 to 199.

**That was a wrong guess, and both are back.** Six nodes have 660 connections each. On thirty machines, a new process that took back 4,000 was out of CPU for 25 s, while it got a quiet journal each second. Clients timed out and dialled again:
the generator's writes waited 15 to 31 s, and Java's 3 to 4 s. Nothing but the rule on lateness could have slowed that. Whether it is enough wasn't measured, and it may not be: it sees commits, and logins wait elsewhere.

The patience of five seconds stays too. Without it, one replica that never catches up would keep its node from leading anything, and a move to that node from ending.

## The rules in 0.4.0

A node leads nothing while it takes on its replicas, or copies what it has missed. Once it is in sync everywhere, it gets two journals a second, hot ones first.
It gets only one in five seconds while it commits later than its peers, or stays behind without copying.
A busy quiet journal has a second to itself, since each of its tenants must find the new leader and log in.
For the same reason, a node that is stopping spreads its busy quiet journals over 2 s (`StoppingTurn`). The others go at once.

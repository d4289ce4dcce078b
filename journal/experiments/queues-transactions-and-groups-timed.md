# Queues, transactions and groups on an idle machine
<!-- index: Clients, groups and tenants | every timed run, a producer stuck at ten transactions a second, and a generator that measured its own queue -->

Build 1c7f15e4, on a 32-core AMD EPYC virtual machine whose memory had been touched first. [The results](figures-of-earlier-releases.md#transactions) have the commands.

## What the features cost the main workload

The build without them had both unregistered from `Features` and `StateMachines`. It also lacked the tests for transactional batches and stable offsets in
`ProduceCall`, `WritePath`, `CommittedView`, `FetchResponseBuilder` and `FetchPartitionResult`. Both had the same generator, at 100,000 messages a second.

| in order | without | with | without | with | without | with |
|---|---|---|---|---|---|---|
| CPU for each message, µs | 21.16 | 22.10 | 21.35 | 21.53 | 20.15 | 19.41 |
| Quiet ack p99, ms | 8.83 | 7.87 | 8.70 | 8.57 | 8.26 | 7.39 |

The medians differ by 1.7%, and the pairs by +4.4%, +0.8% and -3.7%. A cost of a few percent would not show.

## Transactions

| transactions a second, by partitions | 1 | 8 | 64 |
|---|---|---|---|
| `quire` | 383, 408, 407 | 276, 297, 283 | 210, 228, 201 |
| `kafka` | 23, 22, 22 | 12, 12, 11 | 13, 13, 12 |
| `kafka+flush` | 19, 20, 19 | 11, 11, 11 | 7, 8, 7 |
| `kafka+tuned` | 165, 165, 174 | 104, 107, 107 | 78, 84, 86 |

The pause after the kill was 597 ms.

A short trial of the build before, on four shared cores, gave 106 and 57 a second, and then exactly 10 in all seven later rounds. That began as a partition moved to a hot journal,
so the first guess was a missing wake-up there. The cause was in `DecisionSender`. A decision isn't sent to a partition that hasn't confirmed the one before, and only the tick tried again.
So it was late for its own successor too, and one delay kept a busy producer at one transaction a tick. Now each reply sends the next decision on.
The same trial then gave 30 to 129. `TransactionTest.oneLateDecisionDoesNotSlowTheTransactionsAfterIt` took 3.9 simulated seconds for 40 transactions without the fix.

## Queues

| case | msgs/s | cores | missing or wrong | repeated with no fault | repeated after the kill | pause, ms |
|---|---|---|---|---|---|---|
| `quire:1000` | 33,951 | 1.45 | 0 | 0 | 91 | 374 |
| `quire:150000` | 34,594 | 1.52 | 0 | 0 | 75 | 266 |
| `kafka:1000` | 6,779 | 3.98 | 0 | 0 | | |

Earlier runs, before a fetch that had waited made one more round trip, gave 33,348 on 1.34 cores and 32,863 on 1.35, with pauses of 0.29 and 0.17 s. Kafka then gave 9,348 on 3.63.

## Groups

| ms | known to be down | new leaders serve | groups loaded | writes' stall | waits: p50, p99, p99.9, longest | longest gap of a shard |
|---|---|---|---|---|---|---|
| Three nodes | 86, 77 | 166, 122 | 686, 397 | 213, 260 | 7, 328, 750, 922 | 1,227 |
| Thirty nodes | 266, 318 | 547, 668 | 834, 1,209 | 541, 680 | 152, 1,393, 2,310, 4,588 | 1,979 |

Around the second run, the cores ran for 2,990 s and waited 924 s for their host. Its longest wait wasn't traced.

Earlier runs had waits of 21 s, though the groups were loaded within about one. An OffsetFetch waits up to 2 s for a shard that is loading, and a connection's requests are served one by one.
The generator put 400 groups, of any shards, on each connection. So while a returning node took its journals back a few at a time, each of its connections kept meeting a shard that was loading.
A consumer has a connection of its own, and now each shard's groups have one.

| 20,000 groups on four shared cores, one run each | machine's load | waits: p99 | longest | retries | longest gap of a shard |
|---|---|---|---|---|---|
| Shared connections | 114 to 149 | 6.9 s | 11.1 s | 13,496 | 8.0 s |
| A connection for each shard | 67 at the end | 1.2 s | 1.9 s | 13,327 | 5.0 s |

The loads differ, so that overstates the change's own gain. The gap includes time in which none of a shard's groups was due, so it can exceed the longest wait, and says little with 20 groups to a shard.

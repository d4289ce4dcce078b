# Figures of earlier releases
<!-- index: Measurements | what the results page said of 0.3.0 and older builds: rivals, failover, a million partitions, transactions, queues and racks -->

The [results page](../../docs/performance/results.md) now has 0.4.0's figures only. These are the ones that it had before, each with the build that gave it.
Messages have 1 KB and three replicas. Every run is in [rates](runs-for-rates.md) and [restarts](runs-for-restarts.md).

## Beside Pulsar, RocketMQ and Kafka

Release 0.3.0. Three nodes and 15,000 partitions shared one 32-core virtual machine and one real disk, and each system had its stock Java client. Figures are medians of three runs
in turn, with the worst in brackets. Each rate was measured for 10 s, and every message was verified.

```
benchmarks/rivals/rivals --system quire --rates 80000,160000 --step-seconds 10 --warmup-rate 40000 --idle-seconds 1 --disk-gb 40 --kill    # and kafka, pulsar, rocketmq
```

| | Quire | Kafka 4.4 | Pulsar 4.2 | RocketMQ 5.5 |
|---|--:|--:|--:|--:|
| Quiet ack p50 at 80,000 msgs/s, ms | 4.5 (4.9) | 3.3 (3.7) | 3.2 (18) | 2.3 (2.7) |
| p99 there | 9.0 (9.6) | 26 (29) | 25 (46) | 11 (15) |
| p99 at 160,000 | 12 (17) | 54 (100) | 1,446 (5,050) | 20 (53) |
| Server cores at 80,000; 160,000 | 3.0; 3.4 | 17; 20 | 7.7; 8.1 | 8.5; 11.3 |
| Write stall after `kill -9`, s | 0.23 (0.40) | 39 (39) | 14.7 (15.9) | 12.5 (15.8) |

- **Durability differs.** Only Quire flushes on every replica before it acknowledges, and Kafka flushes nowhere. See [what isn't comparable](../../benchmarks/rivals/README.md#what-is-not-comparable).
- **Kafka depends on [its tuning](../../benchmarks/rivals/README.md#the-settings-rivals).** With its default index settings it acknowledged only 10,677 of 80,000 messages a second.
- Kafka's stall is far above its session of 9 s, for a reason that wasn't traced. A kill is Quire's best case.
- The host disturbed Pulsar's third run. Its best p99 at 160,000 was 51 ms.

## Thirty nodes on one machine

The **sustained rate** is the most messages a second that a cluster holds for 60 s within [the latency limits](../../docs/performance/benchmarking.md#what-the-figures-mean).
Build `844615a`, before partitions could move, shared a 32-core virtual machine and one disk with the generator. Every message was verified. The command is that build's:

```
bin/compare --nodes 30 --runs 3 -- --start-rate 40000 --warmup 45 --probe 12 --patience 45
```

| | median msgs/s | range of three runs | cores |
|---|--:|--:|--:|
| Quire, 150,000 partitions | 216,681 | 174,118 to 216,681 | 15 |
| Quire, 1,000 partitions | 154,334 | 95,135 to 216,681 | 15 |
| Quire's [first working version](baseline.md), 150,000 partitions | 182,206 | 33,012 to 203,647 | 18 |
| Kafka 4.4, 1,000 partitions | 83,542 | 6,771 to 91,103 | 27 |

![The sustained rate of each run](charts/sustained-rate.svg)

The one disk limits Quire, so read its two sizes as level. The host disturbed the lowest run of the last three rows.
The fixes between `00668c1` and `27be2b82` [cost about a tenth more CPU](what-the-fixes-cost-together.md).

While 0.4.0 was being built, with the data in memory and on 20 cores, single runs of `92c344bd` held 577,000 msgs/s for 15 s with 150,000 partitions and rests of 4 ms, and 676,000 with 1,000 and rests of 2 ms.
0.3.0 held 591,000 with 150,000. [The journal](flat-throughput-measured-again.md#with-a-thread-for-every-loop) has those, and the runs that didn't finish.

## Failover and restarts

`bin/failover` keeps a local cluster under load and repeats an event. It needs Linux and Python 3.9, and root for cuts. A **stall** is the longest that any write waited, from when it was due.
Thirty nodes in three zones, with 150,000 partitions, shared one idle 32-core AMD EPYC virtual machine with their front door and the load. That kept about 26 cores busy. The data was in memory.

```
bin/failover --trials 3 --zones 3 --front-door --rate 320000 --warmup 45 --data /dev/shm \
  --event kill --event kill-controller -- --hot-retention 15s --ramp 20s
# and with: --event rolling-restart --roll-nodes 6 --next NEXT/bin/quire --event zone
```

`NEXT` is a build with `benchmarks/next-release.patch`.

| stall, ms; build `30d51dbe` | trials | median | worst |
|---|--:|--:|--:|
| After `kill -9` | 3 | 319 | 414 |
| After `kill -9` of the active controller | 3 | 420 | 426 |
| For each node of a rolling upgrade, the active controller among them | 6 | 269 | 408 |
| The active controller's zone goes silent | 3 | 4,178 | 4,489 |
| A minute later the next controller restarts, counted from its new start | 3 | 1,887 | 2,235 |

The events `pause-stock`, `sick-disk` and `sick-links` have no figures at this size. **The one attempt failed:** two minutes after the first frozen node woke, the clients hadn't caught up.
The host was starving the machine, but that isn't shown to be the cause. [The journal](operations-on-thirty-nodes.md) has it, and smaller runs.

On thirty separate machines at 1,500,000 msgs/s, `844615a` stalled for 0.7 to 1.1 s after a kill, and for up to 2.1 s in a rolling restart.

## Many partitions, tenants and nodes

Build `e792b03d` on a 32-core AMD EPYC virtual machine, with the data in memory and one run of each. [The method](../../benchmarks/README.md#many-partitions-tenants-and-nodes) gives each tenant ten partitions, all written.
Every message was verified, except where a row says otherwise.

```
bin/compare --runs 1 --case quire:1000000 -- --tenants 100000 --touch-all --start-rate 250000 --growth 1.25 --ramp 15s --warmup 30s   # and 1000, 100
benchmarks/scale --nodes 30 --heap 1g --cores 22 --rate 80000 --warmup 20 --trials 2 --java-opts=-XX:ActiveProcessorCount=2
benchmarks/scale --nodes 100 --partitions 150000 --heap 448m --cores 26 --warmup 10 --java-opts=-XX:ActiveProcessorCount=2
benchmarks/scale --partitions 5000000 --heap 15g --generator-heap 12g --cores 20 -- --message-size 100
bin/simulate --traffic 300
```

| nodes | partitions | result |
|--:|--:|---|
| 30 | 1,000,000 | Sustained 577,236 msgs/s on 20 cores |
| 30 | 1,000 | Kept the limits for 10 s at 762,942 msgs/s, and not for 60 s at 852,995. The run was cut short while it held 767,696, before its verification |
| 30 | 1,000,000 | Four kills, two of them of the controller, stalled writes for 352 to 457 ms. No other node was fenced. A node's live heap was 140 MiB |
| 100 | 150,000 | A kill stalled writes for 4.9 s, and one of the controller for 1.0 s. With about four nodes to a core, seven others were fenced for a moment |
| 3 | 5,000,000 | A kill stalled writes for 403 ms, and the node was in sync 35 s after its start. Meanwhile no engine took over 467 ms to answer. No other node was fenced. After a kill of the controller [the run failed](../../docs/reference/known-issues.md#a-send-can-time-out-after-a-failover-among-millions-of-partitions), before its verification |
| 300, simulated | 4,500 busy journals | The controller's node sends 0.46 MB/s, and receives 1.35 |

Two more figures are from three nodes on a busy machine:

- 1,600,000 written partitions of 160,000 tenants leave 1.2 GiB of a 4 GiB heap in use, caches included.
- `benchmarks/scale --case tenants --cores 3 -- --message-size 100` gave medians of 16 ms for a login, 40 for creating a topic and 19 for listing a tenant's topics beside 10,000 tenants, and 12, 18 and 8 beside 100,000.
  The machine was less busy the second time, when a write took 0.6 times as long. The logins' p99 rose from 72 to 135 ms.

## Transactions

Build `1c7f15e4` on an idle 32-core AMD EPYC virtual machine, as in the next two sections. [The journal](queues-transactions-and-groups-timed.md) has every run.

`benchmarks/transactions/run` has one stock producer commit back to back, with one message for each partition. Three nodes shared 18 cores, with their data in memory and flushes that took 250 µs.
Figures are transactions a second: the median of one run's three rounds, with the worst in brackets.

| partitions | 1 | 8 | 64 |
|---|--:|--:|--:|
| Quire | 407 (383) | 283 (276) | 210 (201) |
| Kafka 4.4, without flushing | 22 (22) | 12 (11) | 13 (12) |
| The same with `add.partitions.to.txn.retry.backoff.ms=1` instead of 20 | 165 (165) | 107 (104) | 84 (78) |
| Kafka 4.4, flushing each write | 19 (19) | 11 (11) | 7 (7) |

After one kill of a coordinator with 100,011 ids (`--kill 100000`), ten more transactions had committed within 0.6 s.

The main workload (0.3.0's `benchmarks/cost --cases standard`) took 21.5 µs of CPU for each message, and 21.2 with queues and transactions taken out of the build.
Those are medians of three runs in turn, which ranged from 19.4 to 22.1 and from 20.2 to 21.4.

## Queues

`benchmarks/queues/run --warmup 25 --seconds 15` has 200 stock workers take 16 messages at a time from one partition, and verifies each.
Every five other partitions have a share group, of which 20 have a worker. Three nodes shared 9 cores, with their data in
memory. Quire's flushes took 250 µs, and Kafka 4.4 waited for none. Each row is one run.

| | partitions | msgs/s | nodes' cores | for each core | pause after a kill (`--kill`) |
|---|--:|--:|--:|--:|--:|
| Quire | 1,000 | 33,951 | 1.45 | 23,341 | 0.37 s |
| Quire | 150,000 | 34,594 | 1.52 | 22,760 | 0.27 s |
| Kafka | 1,000 | 6,779 | 3.98 | 1,703 | not measured |
| Kafka, on another such machine | 1,000 | 9,348 | 3.63 | 2,578 | not measured |

One producer with default batches feeds the queue, so these rates are not the nodes' limits.

## Groups in a failover

Each of 100,000 groups reads its offsets back and commits every 10 s. A wait covers both, from when they were due. Each row is one run, with two kills and the killed nodes' returns. No offset went back.

```
JAVA_OPTS="-Xmx1500m -XX:ActiveProcessorCount=4" bin/failover --nodes 3 --partitions 3000 --rate 2000 --groups 100000 \
  --event kill --trials 2 --warmup 50 --data /dev/shm --out OUT -- --tenants 3000 --commit-interval 10s
```

| nodes | from a kill until its groups are loaded | longest that a shard confirmed no commit | waits: p99 | longest |
|--:|--:|--:|--:|--:|
| 3 | 0.69 and 0.40 s | 1.2 s | 0.33 s | 0.92 s |
| 30 | 0.83 and 1.21 s | 2.0 s | 1.4 s | 4.6 s |

With thirty nodes, the machine's cores often waited for their host, and the generator reported itself as the bottleneck.

## Reading from followers

`benchmarks/racks/run` on a machine of the same kind, one run: three nodes in three racks, and stock Java clients with 60,000 1 KB messages a second on 24 partitions. Every message was verified.

| consumers | bytes read across racks | send to read, p50 | p99 | the nodes' cores |
|---|--:|--:|--:|--:|
| Name no rack | 62.5% | 6.9 ms | 53 ms | 1.9 |
| Name their racks | 0.0% | 9.1 ms | 30 ms | 2.7 |

## Other figures

Each link gives the command and the machine.

| | result | build |
|---|---|---|
| [Quiet tenants in a journal that a neighbour floods](runs-for-rates.md#quiet-tenants) | Ack p99 of 24 to 28 ms, against 5.8 to 7.7 ms when calm | `ac02726` |
| [Thirty nodes on 20 cores](cost-with-a-shorter-tail.md#the-summary), with 150,000 partitions and the data in memory | 820,000 msgs/s within the limits for 30 s, in one run | `52de0241` |
| [One partition](cost-with-a-shorter-tail.md#the-summary), from one stock producer | Took the 203 MB/s that it was offered for 15 s, with a quiet p99 of 9.4 ms | `52de0241` |
| [An idle node](runs-for-rates.md#an-idle-node) among 30, with 150,000 partitions | 0.01 of a core, about 320 MB resident, and no fsyncs | `d304af8` |
| [A million partitions](runs-for-rates.md#a-million-partitions-and-a-hundred-nodes) on 30 nodes | Created in 27 s; all written and read in 85 s | `d304af8` |
| [10,000 connections a node](runs-for-rates.md#many-connections), against 100 | 0.9 of the rate or more on 32 cores, and 0.54 on eight | `5bb5b80` |
| [The console's pages](../decisions/the-console-acts-as-its-user.md#speed), with 150,000 partitions and 30,000 groups, on a busy machine | Medians of 0.1 to 0.3 s, and 1.8 s at worst | `3f0002ab` |

[Compaction](../decisions/compaction.md#beside-kafka), [tiering](figures-for-the-bucket.md), [moving partitions](figures-for-moving-partitions.md#summary) and [storage](runs-for-storage.md) have their figures in the journal.

## Targets missed

This was the list before the last runs of 0.4.0.

| | aim | measured |
|---|---|---|
| Sustained rate on one machine, against Kafka's | 10 times | 2.1 to 2.6 times. It is no clear gain over the first working version, except in CPU |
| The ceiling on seven cores, against 0.3.0's | 2 times | 1.85 times by the medians, and 1.54 against its best run |
| [`52de0241` against `27be2b82`](cost-with-a-shorter-tail.md#the-summary): thirty nodes' rate; the ceiling of single messages | 1.5 and 1.2 times | 1.10 and 1.02 times |
| Against it: CPU in `standard` and `bulk`; the quiet p99 in `standard` | 0.65, 0.75 and 1 times | 0.67, 0.83 and 1.14 times |
| Quiet p99 on thirty machines | 50 ms | [261 ms](where-the-time-goes-on-separate-machines.md), where a bare relay had 137 |
| Stall after `kill -9` | 200 ms | 319 ms, and 420 ms for the active controller |
| Stall in a rolling restart or upgrade | 100 ms, and 400 ms at most | 408 ms at worst on one machine, and 2.1 s on thirty |
| Sustained rate with a million partitions | 0.8 of that with 1,000 | About 0.75 |
| Heap for a written partition | 200 bytes, and 500 at most | About 800, with its share of its tenant and of the caches |
| Stall when a zone is lost | 2 s | 4.2 s |
| Replacing a paused node | 1.5 s | 1.7 s |
| Rate with 10,000 connections a node | 0.75 of that with 100 | 0.54, where nodes and clients share eight cores |

Where nodes and clients shared four cores, consumers that caught up together about doubled the producers' p99, and raised it up to sixfold at first.

Two runs failed their verification. Likely causes were found and fixed, but could be tied to those runs only by inference:
[three misplaced messages](runs-for-rates.md#a-run-that-failed-verification), and [ten that a consumer never got](../bugs/reads/a-session-that-changed-its-names.md).

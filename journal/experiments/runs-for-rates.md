# The runs for rates, latency and idle cost
<!-- index: Measurements | each run behind the published rates, on one machine and on thirty -->

The **sustained rate** is the most 1 KB messages a second that a cluster holds for 60 s within
[its latency limits](../../docs/performance/benchmarking.md#what-the-figures-mean). Quire flushes before it acknowledges, and Kafka doesn't.

## Thirty nodes on one machine

The nodes and the generator shared a 32-core virtual machine with one disk. Every run had a fresh cluster. Ratios are of
medians.

| | must | aim | measured | |
|---|---|---|---|---|
| 150,000 partitions ÷ 1,000 | 0.75 | 0.95 | 1.40 | Met. Read it as level: the smaller size's searches went worse |
| The same, with traffic spread evenly | 0.75 | 0.9 | 0.99 | Met, [at an earlier commit](#traffic-spread-evenly) |
| 1,000,000 partitions ÷ 1,000 | runs correctly | 0.9 | 0.95 | Met in one run at `5bb5b80`: 160,000 against 168,302 |
| Quire at 150,000 ÷ Kafka at 1,000 | 2 | 10 | 2.59 | The must, but **not the aim**. The two undisturbed rounds give 2.38 and 2.08 |
| Quire at 150,000 ÷ its [baseline](baseline.md) | | | 1.19 | Those rounds give 1.06 and 0.96, so **no gain in rate is shown**. Per core they give 1.34 and 1.14 |

The baseline, the two sizes and Kafka took turns on one machine, a case at a time. Quire was at `844615a`; the baseline ran with its own generator.

```
bin/compare --nodes 30 --runs 3 -- --start-rate 40000 --warmup 45 --probe 12 --patience 45
```

![The sustained rate of each run](charts/sustained-rate.svg)

| standard workload | msgs/s | p99, ms: quiet ack | quiet read | hot read | requests/s | broker cores | msgs/s per core |
|---|---|---|---|---|---|---|---|
| Quire, 150,000 partitions | 216,681 | 47.4 | 47.1 | 87.0 | 64,730 | 14.9 | 14,509 |
| | 216,681 | 38.1 | 38.1 | 49.7 | 64,537 | 14.8 | 14,661 |
| | 174,118 | 25.6 | 25.9 | 29.7 | 60,650 | 15.2 | 11,421 |
| Quire, 1,000 | 95,135 | 43.8 | 44.3 | 50.9 | 44,480 | 13.5 | 7,058 |
| | 216,681 | 36.9 | 37.1 | 47.4 | 64,262 | 15.2 | 14,224 |
| | 154,334 | 18.8 | 19.1 | 22.3 | 57,896 | 14.7 | 10,510 |
| Baseline, 150,000 | 33,012 | 24.7 | 24.8 | 28.4 | 25,674 | 12.3 | 2,686 |
| | 203,647 | 36.1 | 36.1 | 40.7 | 63,417 | 18.7 | 10,904 |
| | 182,206 | 38.1 | 38.1 | 42.5 | 60,906 | 18.1 | 10,053 |
| Kafka, 1,000 | 6,771 | 12.4 | 12.5 | 18.9 | 9,417 | 12.1 | 559 |
| | 91,103 | 49.2 | 51.5 | 86.5 | 36,521 | 26.9 | 3,390 |
| | 83,542 | 46.3 | 48.1 | 85.0 | 34,539 | 26.8 | 3,120 |

Every message was verified, and the generator was never the bottleneck of a passing hold. **Each first row was disturbed:** the host kept
the machine's processors waiting for 7 to 9% of that round, against about 0.1% in the others. That lowers every median but Quire's at 150,000.

![Messages a second per broker core](charts/rate-per-core.svg)

At `5bb5b80`, with 5 s probes, the medians were 168,302 for both sizes, 216,681 for the baseline and 76,608 for Kafka: a loss against the baseline of 0.78.
We chose the longer probes before the runs above, to outlast the 10 s of retention. The equal figures are steps of the search.

### A run that failed verification

One of those earlier runs counted 3 of its 29,783,613 messages as [`misplaced`](../../docs/performance/benchmarking.md#verification), and none as lost,
duplicated, reordered, corrupt or expired. No node stopped, but leaders moved, and probes at 640,000 msgs/s had left writes
waiting for 7 s. **The cause is not proven**, since the logs weren't kept. The generator had a flaw that would give just this
verdict: it took the stock Java producer's acknowledgements to come in order, though a new leader can answer before the old one.
It now matches each to its own message. We then ran the old and new generators side by side on six nodes, and dropped a leader's replies for 2 s
whenever it handed over: the old one counted 31 misplaced, and the new one none. Handovers alone, without the delay, gave none in four runs.
The original run has not been repeated.

### What limits the rate

The one disk, which takes all three copies. It is fast only while the blocks in use fit in about 13 GB, and otherwise writes about
670 MB/s, [even for a plain C program](../decisions/reusing-segments.md). With 10 s of retention, that is between 200,000 and 250,000 msgs/s.
Holds left over 40% of the CPU unused. Kafka, by contrast, used 27 of the 32 cores; per core Quire does over four times as much.

That also explains much of the spread. When a probe passes at a rate that the disk can't keep up, the search fills 20 GB or more, and then fails
several holds in a row, each stepping further down. Such a run ends with a p99 of half the limit, as the third does at each size. Longer
probes made that rarer, but didn't end it. We haven't tried a faster disk.

![Quiet tenants' p99 in every trial](charts/latency-by-rate.svg)

### Traffic spread evenly

On another machine of the same kind, with [segment reuse](../decisions/reusing-segments.md) as it was about to become `9e27126`:

```
bin/compare --case quire:150000 --case quire:1000 --out /tmp/even -- --even 16 --topic even --quiet-retention 10s \
  --start-rate 20000 --warmup 30 --patience 45
```

| partitions, in the order run | msgs/s | ack p99, ms | requests/s | broker cores | msgs/s per core | disk, MB/s |
|---|---|---|---|---|---|---|
| 150,000 | 246,754 | 26.9 | 30,456 | 14.1 | 17,488 | 880 |
| 1,000 | 275,790 | 39.7 | 33,048 | 12.6 | 21,819 | 948 |
| 150,000 | 175,754 | 26.8 | 21,929 | 12.9 | 13,614 | 670 |
| 1,000 | 200,008 | 12.4 | 24,348 | 11.9 | 16,765 | 744 |
| 150,000 | 216,681 | 18.7 | 26,884 | 13.1 | 16,579 | 799 |
| 1,000 | 218,110 | 14.3 | 26,443 | 12.5 | 17,449 | 788 |

Every message was verified. The disk limits both sizes; at a like rate, 150,000 partitions take about 5% more CPU.

With the default retention of a week, a search would fill the disk. So three nodes on an eight-core virtual machine held
60,000 msgs/s for 30 s, twice at each size in turn. With 15,000 partitions the ack p99 was 7 and 6 ms, and with 100 it was 8 and 5.
The nodes used 2.7 and 2.5 cores, against 2.8 and 2.5.

## Thirty separate machines

**Thirty four-core virtual machines hold 1,500,000 msgs/s** with 150,000 partitions, for five minutes, with producers and consumers
keeping up and every message verified. The quiet p99 misses the aim of 50 ms. Fifteen more such machines made the load.

```
quire node … --set auth=none                                         # JAVA_OPTS=-Xmx2g; five controllers
quire bench --rate 1500000 --duration 300s --warmup 90s --zipf 0.4 --batch-size 1000000 --fetch-size 8000000 \
  --connections 80 --hot-clients 4 --stock-tenants 60 --shard 0/15 --start-at T      # on each load machine
```

| Zipf | hottest partition | commit | msgs/s | requests/s | p99, ms: quiet ack | quiet read | hot read |
|---|---|---|---|---|---|---|---|
| 0.3 | 19 MB/s | 4ea1398 | 1,500,038 | 167,553 | 67 | 65 | 175 |
| 0.4 | 29 MB/s | 4ea1398 | 1,500,028 | 166,433 | 76 | 74 | 198 |
| 0.5 | 44 MB/s | ad13b7f | 1,499,972 | 147,933 | 94 | 87 | 216 |
| 0.5 | 44 MB/s | 4ea1398 | **the hottest partition fell behind** | | | | |

The hot traffic is flatter than the generator's default, whose hottest partition alone would need 5.7 Gbit/s from one node. These
machines' traffic goes through tunnels that use their own cores, and under this load one pair of them carries about 45 MB/s. So
Zipf 0.5 is at the edge, and kept up for five minutes in only one run of six.

Quire used 0.6 to 1.0 of each machine's cores, and the tunnels about 1.5. They are also what stops the aim: a round trip took 4 to 15 ms
under load, and an acknowledgement needs two. Six such machines at the same rate each, with shorter round trips, gave about 20 ms.
At `844615a` they carried that rate through [kills, a cut and a rolling restart](runs-for-restarts.md#on-separate-machines).
Speeds vary between runs, since the hosts took up to 0.6 of a core from some machines. [Every run](thirty-machines.md).

## Quiet tenants

Three nodes with `-Xmx512m` and the generator, on an eight-core virtual machine, at ac02726. One journal holds 510 partitions and the
neighbour's one. Each run has a fresh cluster, and the cases take turns. Every message was verified.

```
JAVA_OPTS=-Xmx512m quire cluster up --set journals=1
quire bench --partitions 510 --hot-partitions 5 --quiet-share 0.5 --rate 2000 --threads 1 --hot-retention 1s \
  --warmup 15s --duration 10s --neighbour-partitions 1 --neighbour-backlog 512 --neighbour flood   # or replay, tiny
```

| quiet p99, ms | ack | read |
|---|---|---|
| Calm | 7.7, 6.4, 5.8 | 7.8, 6.4, 5.9 |
| Flood of 512 KB batches | 28, 24, 26 | 28, 24, 26 |
| Replay of a backlog | 7.1, 6.6, 8.4 | 7.3, 6.8, 8.5 |
| Tiny requests | 11, 11, 11 | 11, 11, 12 |

All stay under the limit of 100 ms, and all but the flood within the aim of twice the calm figure. A flood fills the one disk that the
three nodes share, and a quiet write shares its flushes. On an earlier build, where this flood gave 33 to 42 ms, one by four Java
producers gave 33 ms, by two librdkafka producers 46 ms, and of 30 partitions in 30 journals 54 ms.

**Overload.** Three 512 MB nodes with 150,000 partitions took a flood from 200 clients, and then 300,000 msgs/s from 400
connections each, with a node frozen for 3 s in both. None ran out of memory or needed a full collection. The second run
had 1 s of retention, so 13,472 messages expired before they could be verified.

## An idle node

Thirty nodes with 1 GB heaps and 150,000 partitions, all written and read, on an eight-core virtual machine, at d304af8.

```
quire cluster up --nodes 30 && quire bench --touch-all --rate 20000 --duration 10s --hot-retention 3s
```

| two and six minutes later | median node | worst node | worst controller |
|---|---|---|---|
| CPU, cores | 0.011, 0.008 | 0.013, 0.010 | 0.051, 0.035 |
| Resident memory, MB | 318, 326 | 356, 357 | 477, 479 |
| Flushes, and replication messages | none | none | none |

The CPU is the 100 ms tick, which visits each of the node's journals. With the pool of about 48, the median of eleven nodes on a larger
machine used 0.005 cores and 250 MB, and controllers 0.015 to 0.024 cores ([details](idle-tenants.md)). After heavier load, a
node with a 1 GB heap [shrinks that to about 110 MB](choosing-a-collector.md#an-idle-heap) within 30 s, by a concurrent collection, and keeps about 500 MB resident.

| heap per partition replica, from `jcmd PID GC.class_histogram` | bytes, about |
|---|---|
| Never written | 0 |
| Written | 125 |
| For each idempotent producer heard from in the last day | 135 more |
| While its latest batch is in the log's cache | 155 more |

So it is about 420 bytes after `--touch-all`. The catalog takes about 435 bytes a topic, and twice that on a controller.

## Idle consumer groups

Six nodes with 1 GB heaps on one 32-core machine served 30,000 [idle groups](../../docs/performance/benchmarking.md#idle-consumer-groups) on 60,000 connections.
That is 60,000 empty polls, 10,000 heartbeats and 6,000 commits a second. In one run the nodes used 3.5 cores in all, and flushed nothing.
An empty poll takes about 20 µs of a node's CPU, most of it in the kernel.

An unchanged offset is written again once an hour. When a group's last member has gone, a few more writes follow: when its session
runs out, if it didn't say that it was leaving, and when the group is [removed](../../docs/use/clients.md#consumer-groups). A group that never committed is removed within ten minutes.

## Many connections

**The must of 0.75 is met on 32 cores, and missed on eight.** Three nodes at `5bb5b80` and two generator shards share
each machine, with 30,000 partitions. Shards can't search, so on eight cores each run climbs or descends in steps of 10%, with a
60 s hold at each. The two sizes took turns. Every run that finished verified every message.

```
quire bench --partitions 30000 --connections 5000 --hot-clients 4 --threads 2 --hot-retention 3s \
  --rate 129900 --warmup 12s --duration 60s --shard 0/2 --start-at T    # and 1/2; --connections 50 for the other column
```

| sustained msgs/s | 100 connections a node | 10,000 | ratio |
|---|---|---|---|
| Eight cores | 181,500 | 107,400 | 0.59 |
| | 265,900 | 129,900 | 0.49 |
| | 241,700 | 157,200 | 0.65 |
| 32 cores, `--threads 4` | 261,079 | at least 234,971 | 0.9 or more |
| The same at 029eefb, in turns | 228,313 | at least 194,015 | 0.85 or more |
| | at most 266,477 | at least 234,993 | 0.88 or more |
| | at most 295,469 | at least 234,964 | 0.79 or more |

On 32 cores, one generator searched for the first figure, whose limit was probably the disk. Two searches met a time limit while holding the
rate shown, having failed higher ones, and have no verdict. The second figure is the only rate tried, and its quiet p99 was 16 to 38 ms. On eight cores the CPU runs out first, and the medians give **0.54**. The extra work there is 27,000 empty long
polls a second, each a read and a write on both sides, and the generator takes its half of that from the same cores. A node that
answered about 10,000 requests a second, nearly all such polls, spent 0.32 of a core in its front end. Half was in the kernel, and no method
had over 3% of a profile.

## Large batches

Three nodes on the same machine's one disk (`--neighbour flood --threads 4 --rate 200`, and once beside the quiet load above)
acknowledged 184, 183 and 181 MB/s, and so stored 551, 549 and 542 MB/s. Just before and after, three copies of
`dd bs=4M count=250 oflag=dsync` wrote 543 and 566 MB/s between them. The ratio is 0.96 or more. This disk is slow enough to
be the limit; we haven't measured a faster one.

## A million partitions, and a hundred nodes

One run each, on the 32-core machine, with load averages of 70 to 210. They show correctness and sizes, not speed. A node was
killed under 5,000 msgs/s in both, and every message was verified.

```
JAVA_OPTS=-Xmx1g quire cluster up --nodes 30 && quire bench --partitions 1000000 --touch-all --rate 5000 --duration 20s
JAVA_OPTS=-Xmx256m quire cluster up --nodes 100 && quire bench --connections 16 --hot-clients 2 --rate 5000 --duration 15s
```

With 1,000,000 partitions, creating them took 38 s, and writing and reading them all 80 s. The kill stalled writes for 1.3 s,
and the node was ready 5 s after its restart. Live heap was 143 MB a node and 230 MB on a controller, in 580 and 760 MB resident.

Repeated at d304af8 on an eight-core virtual machine, with `-Xmx700m` and no kill, it took 27 s and 85 s, and verified every message.

| 150,000 partitions | 30 nodes | 100 nodes |
|---|---|---|
| Open files on an idle node, mostly links to peers | 155 | 279 |
| Active controller's idle CPU, cores | 0.06 | 0.08 |
| Its engine's wake-ups a second, for pings and their answers | 75 | 187 |
| Other nodes' idle CPU, cores | 0.017 | 0.016 |
| Threads on a node | 35 | 34 |
| Creating the topics | 11 s | 10 s |

So a node's links grow with the cluster, and so does the active controller's pinging, which would pass 0.1 of a core not far
beyond 100 nodes. At 100 nodes the kill stalled writes for 2.9 s, on a machine where the p99 was already 1 s.

Leading 3, 10 or 30 journals a node [changes CPU by about a tenth](journals-per-node.md).

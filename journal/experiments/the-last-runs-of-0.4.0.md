# The last runs of 0.4.0
<!-- index: Measurements | every run behind the release's results: rivals, thirty nodes, faults at peak and the sustained rate -->

Each series had a fresh, otherwise idle 32-core AMD EPYC virtual machine, whose memory had been touched first. "Host" is the share of its CPU time that the host took, over a whole run.
[The results](../../docs/performance/results.md) have the commands and the medians.

## Rivals

Build `c453586f`, with the data on the machine's one disk. Runs are in order. Two figures in a cell are for 80,000 and 160,000 msgs/s, and delays are in ms.

| system | quiet ack p50 | quiet ack p99 | hot read p99 | server cores | stall after the kill: hot; quiet | repeats | host |
|---|---|---|---|---|---|--:|--:|
| Quire | 2.80; 3.32 | 5.97; 6.71 | 11; 12 | 4.66; 5.78 | 248; 235 | 0 | 0.1% |
| Kafka | 3.15; 7.86 | 23.8; **51.3** | 33; 111 | 16.8; 20.3 | 31,015; 37,290 | 0 | 0.1% |
| RocketMQ | 2.23; 3.15 | 11.7; 13.8 | 15; 87 | 8.35; 11.2 | 12,190; 6,414 | 1 | 0.0% |
| Pulsar | 3.16; 604 | **190**; **1,443** | 194; 1,647 | 6.90; 6.82 | 12,878; 12,837 | 3 | 0.1% |
| Quire | 2.65; 3.03 | 5.95; 6.47 | 11; 11 | 4.41; 5.31 | 281; 248 | 0 | 0.0% |
| Kafka | 3.04; 7.81 | 23.6; **50.8** | 30; 131 | 16.7; 20.2 | 30,720; 38,207 | 0 | 0.0% |
| RocketMQ | 4.97; 9.89 | 19.5; 27.8 | 25; 149 | 8.43; 9.45 | 12,157; 12,190 | 1 | 4.7% |
| Pulsar | 6.41; 1,736 | **301**; **5,853** | 306; 7,557 | 7.27; 4.47 | 13,853; 13,615 | 40 | 1.0% |
| Quire | 3.45; 4.28 | 7.59; **126** | 12; 168 | 5.18; 6.07 | 415; 304 | 0 | 0.1% |
| Kafka | 2.83; 6.02 | 21.3; 38.8 | 28; 87 | 16.2; 20.2 | 30,114; 39,158 | 0 | 0.0% |
| RocketMQ | 2.36; 4.07 | 9.91; 23.1 | 17; 24 | 8.30; 11.2 | 11,936; 11,960 | 3 | 0.1% |
| Pulsar | 2.77; 8.47 | 18.5; **1,012** | 22; 1,041 | 7.02; 8.21 | 13,394; 13,345 | 3 | 0.0% |

Bold figures miss the limit of 50 ms. Every acknowledged message was read. Offered 160,000 a second, Pulsar acknowledged 166,615 (with its backlog), 74,319 and 145,502.

- **Against the best rival at 80,000, Quire's p99 is 0.51 times, and its p50 1.19 times.** The targets were 0.6 and 1. [0.3.0](figures-of-earlier-releases.md#beside-pulsar-rocketmq-and-kafka) had 0.8 and 2.0, on another machine.
- **The shorter delays cost CPU:** 4.7 and 5.8 cores, where 0.3.0 used 3.0 and 3.4.
- In Quire's third run at 160,000, the slowest write of each second took at most 17 ms, but for two seconds in a row with 108 and 218. The shared disk is a guess: nothing recorded its flushes.

## Thirty nodes

Build `e0449e0d` and 0.3.0, on 20 cores, in this order. Each had the launcher's own settings, and both had the newer generator.
[Earlier searches](flat-throughput-measured-again.md) ran out of time, so the generator had [a patch](the-last-runs-of-0.4.0.patch), which `STAIRS=1` turns on.
It probes for 80 s, or up to 125 s while probes keep passing or none has, stepping up after a pass and down after misses. Then it holds the best rate that passed, for 30 s. Every first hold passed, and nothing higher was then held.

| build | partitions | msgs/s | quiet ack p50; p99 in the hold, ms | the next rate up that missed | first probe to pass | connections | host |
|---|--:|--:|---|--:|--:|--:|--:|
| 0.3.0 | 150,000 | 350,000 | 13; 35 | None was tried | 30th | 3,182 | 10.8% |
| `e0449e0d` | 150,000 | 719,598 | 22; 43 | 756,000 | 2nd | 3,182 | 0.0% |
| `e0449e0d` | 1,000 | 666,294 | 20; 41 | 692,000 | 1st | 694 | 0.0% |
| 0.3.0 | 150,000 | 755,579 | 17; 46 | 770,000 | 8th | 3,182 | 0.0% |
| `e0449e0d` | 1,000,000 | 652,695 | 21; 45 | 713,000 | 1st | 5,870 | 0.0% |
| `e0449e0d` | 150,000 | 799,554 | 22; 41 | 840,000 | 1st | 3,182 | 0.0% |
| `e0449e0d` | 1,000 | 726,865 | 20; 50 | 785,000 | 1st | 694 | 0.0% |
| 0.3.0 | 150,000 | 755,578 | 15; 43 | 770,000 | 5th | 3,182 | 0.0% |
| `e0449e0d` | 150,000 | 785,016 | 21; 38 | 840,000 | 1st | 3,182 | 0.0% |

All were verified but the first, in which 8,192 messages expired unread, at a retention of 4 s. None was lost or wrong.

- **1.04 times 0.3.0's rate, where the target was 1.1.** The ranges overlap. The newer build keeps the limits sooner after its start, and its p50 is about 6 ms longer, probably for its [rests](../decisions/threads-on-a-crowded-machine.md).
- **Throughput is flat:** 1.13 and 0.94 of the rate with 1,000 partitions, where the targets were 0.9 and 0.8. Those rest on two runs with 1,000, and one with a million.
  Why 1,000 partitions were slower wasn't traced. Their quiet tenants have a tenth as many connections to queue on.
- The nodes used 19 to 20 of their cores at every rate, and the p99 was near 40 ms even at 350,000. So a few milliseconds move the result by a tenth.
- There wasn't time to run the first working version.

## Faults at peak

0.3.0 ran first, and then `2a98bff7` three times. There wasn't time to repeat 0.3.0. The rate of 190,000 is 65% of what the newer build sustained on another machine, and probably more of 0.3.0's.
A cell has the bad seconds; the stall in ms; and the quiet p99 of the median second and of the worst. "After" ends when all is well again, or after 22 s. All four runs were verified.

| step | 0.3.0 | first | second | third |
|---|---|---|---|---|
| `calm:5` | 1 of 5; 129; 31, 55 | 1 of 5; 120; 26, 84 | 0 of 5; 65; 26, 35 | 0 of 5; 61; 19, 34 |
| `kill:6:10` | 2 of 10; 848; 39, 520 | 2 of 10; 827; 30, 492 | 2 of 10; 987; 37, 668 | 2 of 10; 705; 26, 481 |
| After | 17 of 22; 434; 62, 130 | 10 of 22; 291; 49, 89 | 14 of 23; 440; 58, 102 | 3 of 22; 309; 35, 52 |
| `roll:2` | 35 of 44; 983; 64, 754 | 10 of 49; 553; 39, 110 | 24 of 50; 360; 49, 102 | 8 of 52; 338; 34, 82 |
| After | 4 of 10; 216; 44, 128 | 1 of 5; 133; 38, 52 | 1 of 5; 144; 28, 57 | 1 of 5; 428; 31, 77 |
| `zone:c:8` | 8 of 8; 5,702; 1,344, 5,407 | 7 of 8; 5,800; 1,864, 5,440 | 7 of 8; 6,259; 2,720, 5,800 | 8 of 9; 5,734; 1,442, 4,686 |
| After | 22 of 22; 414; 72, 232 | 8 of 23; 291; 44, 139 | 18 of 23; 219; 62, 112 | 14 of 22; 334; 55, 153 |
| `freeze:5:6` | 5 of 6; 3,588; 1,153, 3,129 | 5 of 6; 3,195; 809, 3,047 | 4 of 6; 3,097; 766, 3,031 | 5 of 6; 3,211; 1,438, 3,031 |
| After | 13 of 19; 254; 56, 114 | 5 of 20; 133; 39, 60 | 2 of 22; 117; 33, 74 | 4 of 22; 161; 36, 68 |
| `storm:6000` | 4 of 4; 230; 89, 103 | 4 of 5; 651; 69, 272 | 3 of 4; 356; 83, 177 | 4 of 4; 455; 100, 140 |
| All were in after, s | 4.4 | 4.6 | 3.7 | 4.0 |
| After | 4 of 9; 201; 43, 124 | 2 of 6; 635; 36, 58 | 1 of 6; 140; 25, 52 | 1 of 5; 89; 36, 52 |
| `surge:580000:15` | 17 of 17; 13,500; 179, 238 | 18 of 18; 5,472; 110, 150 | 17 of 18; 471; 66, 148 | 19 of 19; 3,178; 113, 170 |
| Both loads carried, msgs/s | 421,851 | 545,705 | 683,868 | 606,785 |
| After | 22 of 23; 15,335; 58, 268 | 6 of 10; 5,833; 38, 136 | 1 of 5; 285; 26, 80 | 5 of 9; 2,982; 44, 94 |
| `slow-disk:4:10:100` | | | | 7 of 10; 3,457; 136, 426 |
| After | | | | 8 of 19; 256; 44, 104 |
| `slow-disk:2:10:100` | | | | 7 of 10; 4,030; 307, 420 |
| After | | | | 3 of 20; 160; 33, 73 |
| `half-cpu:6:60` | | | | 51 of 60; 1,040; 69, 276 |
| After | | | | 1 of 6; 328; 23, 52 |
| Host | 0.8% | 0.2% | 0.3% | 0.0% |

- After each kill and each zone's loss, in both builds, not every journal was in sync and home within the 22 s. So those counts of bad seconds are lower bounds, and the next step began during the return.
- **These rolls had [the stop in turns](../decisions/a-stop-in-turns.md), which was then undone,** since it gave locked jobs to a second worker. There wasn't time to repeat them.
- The node that had had half its CPU held 98% of a share 6 s later.
- **The worst second of a storm of logins was worse than 0.3.0's in all three runs:** 140 to 272 ms, against 103.
- Freezes and cuts were shorter than the 30 s of the targets. An empty disk, a long absence and `--thirty` weren't run.

**Thirty nodes through kills,** once, with the same build. After the controller's kill, new leaders served in 526 ms, the stall was 684 ms, and the node was in sync 15.7 s after its start.
The other kill's figures were cut from the output, but 684 ms was the whole run's longest wait. Its quiet p99, kills included, was 53.5 ms.
An earlier attempt with `--front-door` never began, on a machine without HAProxy.

## Neighbours

`bin/neighbours` ran once with `2a98bff7`, in 453 s, while the host took 0.1%. It exited with 1, since `many-members`' tally didn't show its whole attack. The quiet tenant's writes had a p99 of 8 ms in that case.
These are the p99s, in ms, of the calm case and of all in which writes took over 30 ms, or anything over 100.

| case | write | fresh | old | commit | login | topics | groups | create |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `none` | 12 | 11 | 10 | 12 | 26 | 16 | 24 | 31 |
| `large-offset-metadata` | 35 | 35 | 29 | 48 | 58 | 38 | 97 | 60 |
| `mass-topic-creation` | 39 | 39 | 38 | 39 | 52 | 37 | 73 | 66 |
| `topic-churn` | 43 | 43 | 48 | 42 | 74 | 79 | 89 | 88 |
| `largest-messages` | 39 | 38 | 28 | 44 | 27 | 19 | 40 | 39 |
| `silent-strangers` | 7 | 7 | 8 | 8 | 379 | 15 | 17 | 32 |
| `unfinished-peer-hellos` | 49 | 46 | 55 | 50 | 42 | 30 | 64 | 61 |
| `silent-crowd` | 7 | 7 | 8 | 8 | 379 | 11 | 21 | 20 |
| `hello-crowd` | 12 | 12 | 13 | 12 | 116 | 21 | 20 | 29 |
| `sqs-small-requests` | 35 | 37 | 37 | 30 | 34 | 32 | 58 | 46 |
| `sqs-large-messages` | 32 | 29 | 32 | 36 | 39 | 35 | 57 | 56 |
| `generated` | 27 | 29 | 33 | 32 | 48 | 38 | 122 | 54 |

## The sustained rate

Build `785bcfbb`, with and without a bucket, in this order. There wasn't time for a third search without one. No request to the bucket failed during a hold.

| bucket | msgs/s a node | quiet ack p50; p99; p99.9, ms | hot read p99 | µs a message | cores a node | uploaded; evicted, MB/s | host | verified |
|---|--:|---|--:|--:|--:|---|--:|---|
| Yes | 171,980 | 9.9; 36; 55 | 233 | 19.4 | 3.34 | 534; 532 | 0.9% | Yes |
| No | 222,886 | 7.8; 21; 29 | 82 | 14.4 | 3.22 | | 0.0% | **No:** 665,051 of 163 million expired unread |
| Yes | 188,394 | 11.0; 43; 64 | 254 | 18.3 | 3.44 | 583; 585 | 0.0% | Yes |
| No | 222,886 | 9.3; 31; 48 | 623 | 15.0 | 3.35 | | 0.0% | Yes |
| Yes | 198,000 | 11.1; 37; 56 | 315 | 17.4 | 3.45 | 617; 612 | 0.0% | Yes |

The other steps follow, but for each search's first. They are thousands a second for all three nodes, and then the quiet ack p99 in ms. A miss is bold; where its p99 is under 50, another limit was missed.

| search | probes of 10 s | holds of 60 s |
|---|---|---|
| First | 450: 42; 540: **90**, **76**; 493: **67**, 47; 516: **50**, 43 | 516: 36; 568: **57** |
| Without | 540: 26; 648: 31; 778: **58**, **56**; 710: 42; 743: **42**, 34 | 743: **40**; 669: 21 |
| Second | 540: **52**, 45; 648: **78**, **96**; 592: **65**, **75**; 565: 39 | 565: 43; 622: **71** |
| Without | 540: 24; 648: 27; 778: **59**, **57**; 710: 32; 743: 40 | 743: **37**; 669: 31 |
| Third | 540: **53**, 49; 648: **61**, **67**; 592: **78**, **68**; 565: **57**, **53** | 540: 36; 594: 37; 653: **63** |

- **The median is 188,000 a node, against a target of 150,000, and an aim of 200,000.**
- **With a bucket the rate is 0.85 of that without, where the target was 0.9.** The bucket's threads take 0.42 to 0.46 of a node's four cores. The two equal figures without it come from searches that take the same steps.
- Without a bucket, hot topics keep 4 s. In the unverified run, hot reads were up to 7 s late in steps that missed. Nothing was lost, repeated, reordered or changed.

## An hour

This one ran on six cores of a busy machine, with build `cbecb5a7`. [The results](../../docs/performance/results.md#an-hour-of-steady-load) have the command. Sampling began after five minutes.

- One node's live heap, every five minutes, in MB: 108, 116, 124, 135, 138, 137, 141, 138, 139, 140, 140, 140. Each sample forced a full collection.
- The three nodes' memory rose by 87, 160 and 126 MiB, in steps that had ended by the 35th minute. What the steps were wasn't traced. Open files stayed between 3,826 and 3,886, threads between 74 and 79, and data between 1,115 and 1,515 MiB.
- **The generator ended with "could not read metadata within 30 s",** as one of [24 on separate machines](where-the-time-goes-on-separate-machines.md#thirty-nodes-for-five-minutes-and-rolled) had. No node logged a warning or a refusal.
  It keeps an idle group's failure until the end, so its time is unknown. By reading, every group opens a new connection every five minutes to ask for metadata, all on one of the generator's threads, which allows 16 logins at once. A queue there is a guess.

## A thousand new seeds

Seeds 41000001 to 41001000 ran on `162cedd7`. Seed 41000795 failed, with "an idle cluster still flushes, replicates or changes its metadata". Cooled partitions went home 24, 44 and 84 s into the rest, as one that has often turned hot may.
By reading, `RestPhase` excuses such moves but doesn't extend its limit for them. The check was left as it is.

## As 0.4.0 published them

### Its searches and the runs that missed

**A node of four cores held 50,000 messages a second within the limits in three runs of three. The target of 150,000 has not been held repeatably.**
Three searches with build `785bcfbb`, on one machine, reached 172,000 to 198,000. On a second machine, whose memory had not been touched first, the release missed the limits at 150,000 in three independent runs of three.
The host took 1.5% or less in two of those. They carried 436,000 and 450,000 of the 450,000 offered, with a quiet p99 of 257 and 68 ms, and hot reads 15 and 1.2 s late.

For the searches, three nodes shared an otherwise idle 32-core AMD EPYC virtual machine, whose memory had been touched first. They ran TLS and logins, for 3,000 tenants with their own connections and groups, and uploaded to and evicted from MinIO over HTTPS.
Each rate was held for 60 s, and every message was verified. Data was in memory, so the figures say nothing of disks. [The journal](the-last-runs-of-0.4.0.md#the-sustained-rate) has each step.

```
benchmarks/service --start-rate 150000
```

| search | msgs/s for each node | quiet ack p50; p99, ms | cores used, of four | the host took, over the whole run |
|---|--:|---|--:|--:|
| First | 172,000 | 9.9; 36 | 3.3 | 0.9% |
| Second | 188,000 | 11.0; 43 | 3.4 | 0.0% |
| Third | 198,000 | 11.1; 37 | 3.5 | 0.0% |

- **The rate needs cores that the host leaves alone.** An [earlier search](the-sustained-rate-with-everything-on.md#with-a-cheaper-front-end-and-bucket), in which the host took 14%, reached only 66,000.
- Without a bucket (`--with tls,tenants,groups`), two searches between those each gave 223,000. One of them isn't fully verified: at a higher rate its readers fell behind the retention of 4 s.
- Release 0.3.0 sustained about 35,000, on another such machine.

### Beside the last release

On another such machine, 0.3.0 and `9ff87892`, an earlier build of this release, took turns at 50,000 messages a second for each node, which is its share of the service. Everything was on, as above, and both had the newer build's generator.
Figures are medians of three runs of 60 s, with the worst in brackets. The host took about 2% of the CPU in each build's worst run.

```
benchmarks/service --rate 50000 --quire LAUNCHER
```

| | 0.3.0 | `9ff87892` |
|---|--:|--:|
| Quiet ack p50, ms | 6.4 (8.3) | 1.8 (2.8) |
| Quiet ack p99, ms | 95 (154) | 9.8 (16) |
| Hot read p99, ms | 414 (1,106) | 18 (39) |
| Cores used, of four | 2.3 (2.3) | 2.1 (2.2) |
| Runs within [the limits](../../docs/performance/benchmarking.md#what-the-figures-mean) | 0 of 3 | 3 of 3 |

### Its thirty nodes

Thirty nodes shared 20 cores, with their data in memory and without TLS or a bucket. Build `e0449e0d` took turns with 0.3.0, under one generator.
To save time, [the search was bounded](the-last-runs-of-0.4.0.md#thirty-nodes), and **each rate was held for 30 s, not 60.** Every message of this release was verified.

```
bin/compare --runs 1 --case quire:150000 -- --start-rate 350000 --ramp 35s --warmup 50s --probe 5s --duration 30s    # a million: --tenants 100000 --touch-all
```

| build | partitions | msgs/s within the limits, median | each run |
|---|--:|--:|---|
| This release | 150,000 | 785,000 | 720,000; 800,000; 785,000 |
| 0.3.0 | 150,000 | 756,000 | 350,000, while the host took 11%; 756,000; 756,000 |
| This release | 1,000 | 697,000 | 666,000; 727,000 |
| This release | 1,000,000 | 653,000 | One run |

**With this generator the rate hardly depends on the number of partitions,** though [another disagrees](the-runs-of-0.5.0.md#flat-throughput): 150,000 carry 1.13 of what 1,000 do, and a million 0.94. It is no clear gain over 0.3.0, since such crowded nodes mostly wait for a core.
[The first working version](baseline.md) sustained 153,000, but on a real disk and another machine, so the two don't compare.

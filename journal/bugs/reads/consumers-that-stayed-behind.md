# Hot consumers that fell behind stayed behind
<!-- index: Fetches and metadata | a moved partition's evicted messages came 1 MiB to a fetch; the background budget wasn't the cause -->

**Seen.** With [everything on](../../experiments/where-a-full-nodes-time-goes.md#what-stands-in-the-way) and nearly full nodes, hot reads that had once fallen behind stayed 25 to 30 s late.

**Method.** [A patch](consumers-that-stayed-behind.patch) pauses only the hot consumers of `benchmarks/service`. It times each phase of a fetch, and each kind of read.
The runs had 18 cores of a 32-core virtual machine, whose others were busy. Every message was verified. The *backlog* is what has been acknowledged but not read.

| three nodes, with everything on | paused | the backlog was gone after |
|---|--:|--:|
| Four cores each, 120,000 a second each | 3 s | 4 s |
| The same | 14 s | 15 s |
| Three cores each, 115,000 | 8 s | 15 s |
| Three cores each, 138,000 | 7 s | **Not in 40 s.** It fell to 566,000, and then grew again |

## The cause

In the last run all consumers caught up but one. It got 1.0 MB from each fetch, though it asked for 8. On a busy loop a fetch took 71 to 140 ms, which makes 6 to 12 MB a second, less than its partition grew by.

A full cluster keeps moving hot partitions, and the benchmark evicts after 5 s. So that consumer was in an earlier piece that only the bucket had.
The leader [reads such pieces ahead](../../decisions/reading-old-pieces.md) by position, which a replica can't look up for evicted messages. It answered each stretch with nothing, and the leader then made one plain read of 1 MiB.
So each MiB cost a whole fetch, and two round trips between the nodes. With the default of an hour before eviction, this slows replays of moved partitions instead.

**Fix.** Once its stretches have come back empty, a consumer's are asked for by offset, each as soon as the last has come (`ReadAhead`). The bounds on memory and on waste are the same.

| `benchmarks/history.py` with MinIO, all evicted; MB/s in five timings | the leader's own piece | an earlier piece | ratio of the medians |
|---|---|---|--:|
| Before | 219, 283, 353, 308, 420 | 135, 173, 179, 219, 207 | 0.58 |
| After | 285, 248, 307, 331, 350 | 228, 218, 299, 307, 298 | 0.97 |

`MovedPartitionInTheBucketTest` fails without it. One MiB for each round trip between nodes remains the limit for such a piece.

In one more run at 138,000, such reads gave 2.6 to 3.5 MB each, and the backlog was gone 22 s after the pause. **That run's hot read p99 was 45 s all the same**, and it carried 380,000 of 414,000 a second, against 407,000 before.
Its writes were already 2.8 million behind before the pause, against 1.6 million, so the two runs compare poorly.

## Late writes look the same

A read is timed from when its write was due. In both runs at 138,000 each node's one client loop was full, and the slowest *write* was 23 and 48 s late. So part of the first sighting was probably plain overload.
That is also how a full link showed: with 1 Gbit/s a node, one run's hot reads fell 15 s behind, with no backlog. The runs on separate machines, and the rate of 165,000 on four cores, weren't repeated.

## Wrong guesses

- **The background budget.** It was often on its floor, but hot consumers read on credit. A fetch waited 1 to 19 ms for the disk on average. With the floor forced, on starved cores, it was 9 to 17 ms.
- **`LightReaders`, and the memory for reads.** No large fetch waited for memory, and few reads were cut short for a crowd.
- **The loop's queue of bulk work** does hold a backlog's reply for 10 to 90 ms on a full loop, behind expiring polls. With 8 MB to a fetch that still let consumers gain. It wasn't changed.

## The proof of leadership, which stays as it is

Each fetch waits for [a proof](a-deposed-leader-serves-deleted-messages.md). A hot journal's followers see the question behind its entries, and the controller is asked only after 100 ms.
On a full link or starved cores that was most of a fetch's time, 66 to 146 ms. It then holds a consumer with the default 1 MiB to under 10 MB a second for each partition.

[A patch](consumers-that-stayed-behind-hurried-proof.patch) asks the controller after 5 ms, for a consumer that is behind. The two builds ran side by side: 30,000 a second on each of three nodes, 1 MiB to a fetch, and a pause of 5 s, which left 435,000.

| each node's link, Gbit/s | backlog 3 s after the pause, thousands: without; with | until hot reads were under 0.2 s late, s: without; with | quiet ack p99, ms: without; with |
|--:|---|---|---|
| 1.2 | 84; 27 | 14; 12 | 29; 35 |
| 1.2 | 52; 18 | 5; 9 | 44; 39 |
| 1.2 | 87; 34 | 9; 5 | 36; 34 |
| 1.0 | 133; 79 | Never, for late writes; 24 | 33; 39 |

With everything on, at 115,000 on three cores, both took 15 s. Two-core nodes that lost a third of each core were overloaded with both.
**Not taken.** The bulk of a backlog goes about a sixth faster, but the last consumer is no sooner for certain, and the cost to a large cluster's controller wasn't measured. A question that overtakes the entries would need no controller, and [has since been built](fetches-waited-behind-hot-entries.md).
The kernel had no `netem`, so long paths weren't tried.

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

# What a bucket costs
<!-- index: Measurements | CPU, quiet delays and the ceiling with and without a bucket, and two ways of giving uploads less of the cores -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

[Cheap uploads](../decisions/cheap-uploads.md) tells what came of this.

On a shared machine, a bucket had raised the quiet acknowledgements' p99 from 6.3 to 14.0 ms. These runs of `benchmarks/bucket cost --cases standard` were on an idle one, two at a time, at e538eb19.

| | CPU a message, µs | quiet p99, ms | pauses of all three JVMs in 15 s, ms |
|---|---|---|---|
| No bucket | 23.1, 24.5, 24.6 | 13.0, 13.5, 11.4 | 58, 60, 47 |
| Bucket | 29.0, 29.6, 26.8 | 15.8, 15.2, 14.4 | 78, 91, 81 |
| With one carrier for virtual threads | 28.5, 27.2 | 14.7, 14.7 | 72, 81 |
| With the uploading threads at `SCHED_IDLE` | 31.3, 27.9 | 12.9, 14.0 | 98, 78 |

- The guess that long hashes delay safepoints was wrong: reaching them took under 1 ms in all.
- The idle priority wins back most of the 2 ms, so competition for the cores is the likely cause. It wasn't built, since a node that is short of CPU would then stop uploading.
- The uploading threads take 5.5 µs a message. In a profile, MD5 and SHA-256 were the largest part. Over plain HTTP the SDK computes both.

**The ceiling is unexplained.** With two cores a node, `benchmarks/bucket ceiling --cases standard --node-cores 2` gave 140,000 messages a second, against 579,000 without a bucket, in one run each.
The ramp passes that rate in its eighth second, so a cold cluster that fell behind is one guess. It wasn't tested.
Another part: on two cores the launcher turns off the optimising compiler, which alone uses the processor's hash instructions. In a loop of its own, SHA-256 then took
7.5 µs a KB instead of 0.7, and MD5 2.5 instead of 1.4. That is as much again as all the rest of a message costs at 579,000 a second on six cores.

**The fault campaign with a bucket failed once in two runs of the whole suite.** Five nodes, the S3 server and the clients shared four cores. Hot writes began to wait before the first fault, and waited up to 16 s.
Nothing was lost. The nodes' threads ran for 176 s and waited 1,917 s for a core.
We first gave the campaign eight cores. A review found that less strict, so it has four again.
The review also found that only hot writers waited so long, and only while their partitions were in quiet journals. Those moved 29 to 43 s after the load began, and their writes then took under a second.
The late moves were [only a symptom](../bugs/replication/uploads-starve-the-engine.md).
Six more runs on four cores each, beside other clusters: three failed with stalls of 10.9 to 15.9 s, two passed with 7.8 and 8.8 s, and one gave no verdict.

# The pace of checkpoints
<!-- index: Storage | a third as many checkpoints saved no CPU and lengthened a restart, so the pace stays -->

**Problem.** At 130,000 messages a second a node logs 400 MB/s, and takes ten checkpoints a second. They were 7% of the engine's profile and 13% of the storage thread's, and each adds a run to merge.

**Tried** ([the patch](the-pace-of-checkpoints.patch)): none sooner than 0.3 s after the last, unless 128 MiB are waiting. We expected it to save 3% of a node's CPU.

The two were switched within one run of `benchmarks/service --rate 130000`, twelve times each for 2 s. Figures are cores a node: the mean, and the range.

| checkpoints a second | engine | storage thread | the node |
|---|---|---|---|
| 10 | 0.571 (0.54-0.61) | 0.163 (0.12-0.24) | 2.51 (2.37-2.64) |
| 3 | 0.568 (0.54-0.59) | 0.160 (0.10-0.21) | 2.49 (2.31-2.67) |

**The guess was wrong.** A checkpoint costs by the rows that have changed, and nearly every quiet batch changes other rows: its partition's, its producer's and its bill's. So a third as many checkpoints are each almost three times as large.
Three turns on a noisier machine had shown 0.05 of a core saved, and it was merged for a quarter of an hour on that evidence.

It also has a price. These are five openings each, in a new JVM on a busy machine, of a store with 15,000 partitions whose log had 70% small batches:

| to replay, MiB | 1 | 32 | 128 | 320 |
|---|--:|--:|--:|--:|
| median, ms | 299 | 292 | 379 | 370 |
| range | 209-308 | 247-309 | 332-388 | 303-382 |

**Chosen:** the pace stays. What it would do for a real disk, which it spares 35 small flushes a second, wasn't measured.

**What was kept.** Appends are held back when 320 MiB wait for a checkpoint, where it was 192. At 720 MB/s a checkpoint took up to 214 ms and 184 MiB waited, so the old bound was about to cap the rate.
States are encoded in a buffer that is used again, and frames are built in place. Those copies had been 21% of the engine's garbage and 9% of the storage thread's.

# Finding dead bytes without scanning partitions
<!-- index: Storage | knowing how live a file is without scanning partitions -->

**Problem.** A trim says that a partition's start moved, not which files that emptied. Something must know how live each
file is, at a cost that grows neither with the partitions nor with the data kept.

**Options**, compared by counting; only the last was built.

- *Exact counters*, lowered by walking the index at each trim. They would have to be crash-consistent with the index, the
  trims and every relocation, and one mistake deletes live data.
- *Survey each file on a schedule* that slows with its age. Over a week that is about 60 surveys a file, whether or not
  anything died.
- *Survey on evidence.* The total retained is known exactly and cheaply. While the files' last surveys add up to an eighth
  more than that, survey them in turn. That is about eight surveys for each file's worth of data that dies, and none when
  nothing does. A survey reads the file's table of contents and asks the partitions, so a stale figure can only delay a
  deletion, never cause one.

**Measured** with `StoreBenchmark`: one store, `-Xmx1g`, 15,000 partitions in 30 journals, 150,000 batches of 1 KB a second,
3% of them to sparse partitions that are never trimmed, capped at 8 GiB. One run each, on a machine shared with other work.

| hot data kept for | 30 s (70 s run) | 5 s (30 s run) |
|---|---|---|
| retained, and used, at the end | 4,569 MB, 5,537 MB | 841 MB, 1,479 MB |
| log written | 10,824 MB | 4,639 MB |
| splitting added, over the run and in its last 10 s | 3.0%, 8.1% | 3.9%, 8.0% |
| index, tables of contents and checkpoints added | 4.0% | 3.4% |
| engine thread, for each batch | 2.1 µs | 2.0 µs |
| heap after GC | 28 MB | 29 MB |
| opening after dying at full load, in a cold JVM | 560 ms | 697 ms |
| bytes asked of the disk ÷ size of 1,000 sparse backlogs | 1.13 | 1.22 |

Splitting costs more than the sparse 3% because the first sorted files are small and are merged once more.

With the files dropped from the page cache, opening a store of 1,757 MB and reading 1,000 unsplit sparse backlogs, 3.6 MB in
all, read 24 MB from the device. A lone 1 KB batch costs a page or two until its segment is sorted.

Opening doesn't grow with the data, but it misses 500 ms here. Most of it is the JVM warming up: reading the checkpoint and
replaying 14 MB took 330 to 420 ms the first time and 80 to 110 ms the second. Inside a real node, the whole opening of that
store took 372 to 423 ms.

On a 1,500 MB file system whose last byte was then taken by another process, the store drew on its reserve, freed space and
went on at 71,000 of the 80,000 batches a second offered. Being short of space made it split eagerly, which added 26%.

**The storage thread** takes 14 to 17% of a core for 110 MB/s of log in a real node. A profile gave 28% of that to index merges,
21% to splitting, 20% to surveys, 18% to tables of contents and 10% to checkpoints. It also put 27% inside
`DataFiles.holding`, so commit bdf0094 looked addresses up in an array instead of a skip list. The same run then took 17 to 19%,
so that was taken out again.

## The rules in 0.4.0

The replicas count exactly how many bytes they retain. When the data files seem to hold an eighth more than that, the
`Reclaimer` surveys their tables of contents in turn until it has found where the dead bytes are. A sorted file
in which nothing dies skips up to 15 turns, unless space is short. A file with nothing
live is deleted. `RewritePolicy` picks the files whose survivors are copied into sorted files:

1. Damaged files, as soon as [nothing would be lost with them](../../docs/internals/storage.md#damage).
2. Files at most a quarter live, two seconds after they were found so, by when the rest of the short-lived data is dead.
3. The emptiest files, if dead bytes exceed a fifth of the retained ones plus 768 MiB, or if space is low.
4. Small files, eight of a like size at a time.
5. Segments older than half an hour, eight at a time, to bring each partition's batches together. That gets 8 MiB/s, or enough to sort its backlog in two hours. With a bucket, the half hour begins after `bucket.local.seconds`.

A `SegmentRewrite` does the copying; in the metrics its bytes have `purpose="split"`.
Rewriting may copy as much as the log writes, plus 40 MiB/s, and is unthrottled when space is low. A segment that holds
uncommitted entries waits for them.

**A retired segment is written over, not deleted**, since freeing and allocating blocks
[holds up every flush on the disk](reusing-segments.md). Up to 32 wait as spares, and count as used. They are
deleted when space runs low, and within 8 s of the log falling under 1 MiB/s, when a reused file's unwritten rest is cut off too. On a busy node, a file
is reused for half an hour from when it was first retired (or from a restart), and then deleted. So expired
messages, which no client can reach, stay in a spare for half an hour at most. If the file is a segment again by then, those
in its unwritten rest go when that segment does.

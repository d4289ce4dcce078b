# Recovery in a cold JVM
<!-- index: Restarts | opening the store sooner after a crash -->

**Problem.** After `kill -9` under load, a node holding 150,000 partitions took 729 to 755 ms to open its store, on an
eight-core virtual machine. Its journals had failed over in about 200 ms.

**What helped**, together bringing that to 211 to 461 ms:

- Opening wrote a whole checkpoint, twice 22 MB. It now appends what the replay changed to the old pair, if both are sound.
- Both copies were decoded, and the list of data files was rebuilt for every frame. Now they are compared, and one is decoded.
- Partition ids and producer keys hashed badly, which 377ba21 mended meanwhile.
- The build's rehearsal now opens a used store, so that recovery's classes are in the class archive.

**What didn't.** Loading the replicas' states on four threads took 569 to 711 ms in all, against 526 to 658 ms on one, on a busy
32-core machine. My guess is that code which is still being profiled for the compiler doesn't scale across threads.

## A second look

That was still longer than the failover. A profile of 431 ms, on a busy machine, had about 70 ms of reading and comparing
the checkpoint's two copies, 130 of loading states, 135 of replay and 90 of writing a new checkpoint. The figures below are
from virtual machines with four or eight cores, whose speed varied by half from one quarter of an hour to the next, so
each comparison is between runs made one after the other.

**What helped.**

- *No checkpoint at opening.* It was needed only because the log skipped some addresses after a crash. A new salt already
  tells the new records from the torn ones, so the log now goes on where it ended.
- *No objects to build but the partitions themselves.* Producers are rows in one array, the same in memory as on disk, and the
  map of partitions is two arrays. The live heap went from 113 to 97 MB too.
- *Batches are replayed by their headers.* Their bytes are still read and verified, which is the cheap part.
- *Touching less memory.* One and the same recovery took either about 120 or about 210 ms. The slow ones had spent 45 to 59 ms,
  not 4 to 7, reading 17 MB into the heap; my reading is that the host had taken the free pages back, and a real restart
  always finds it so. Mapping the checkpoint and sizing the arrays better took the medians of five such runs from 196 and
  230 ms to 156 and 208 on one machine, and from 285 and 311 to 200 and 239 on another.
- *Three threads*, now that there is less code for them to share: 115 and 120 ms against 168 and 192 on eight cores, but only 138
  against 161 on four.
- *A checkpoint every 6,000 records*, since replay costs by the record. At 100,000 messages a second, one run each:

| records between checkpoints | storage thread | index and checkpoints, as a share of the log |
|---|---|---|
| no limit (32 MiB) | 16 to 18% | 3.0 to 3.6% |
| 6,000 | 17 to 22% | 3.8 to 4.3% |
| 3,000 | 22% | 4.7 to 5.0% |

**What didn't.**

- JDK 25's AOT cache saved about 10 ms (medians of 77 and 61 ms against 86 and 77, with 15,000 partitions). Training it on
  that very recovery, for its method profiles, saved no more. That isn't worth a second kind of archive.
- More compiler threads, and lower thresholds for compiling, changed nothing.
- Stopping at the first compiler saved a third (102 against 167 ms), which shows how much goes on profiling. But a node needs
  the second compiler afterwards.

**What is left** is mostly the JVM's own warming up: with 15,000 partitions and under 1,000 records to replay, opening still
takes 77 to 89 ms. Loading partitions lazily would shorten the logged time, but retention visits them all as soon as the
node joins, so it would only move the work. [Runs for storage](../experiments/runs-for-storage.md) has the result.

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

## A third look

By 0.4.0 recovery was longer than the failover again, on a busy 32-core host. `storage.py restart` ran three nodes and the generator on ten cores, at 50,000 messages a second, with the data in memory.

| partitions on each node | checkpoint | recovery / failover, ms | longest that a client waited, ms |
|---|--:|---|---|
| 15,000 | 8 to 11 MB | **190 / 147, 214 / 86, 199 / 93** | 239, 123, 132 |
| 150,000 | 50 to 57 MB | **429 / 137, 372 / 121, 351 / 83** | 215, 173, 134 |

That failover is the quickest kind, of a process whose sockets close. After a loss of power it takes 1.5 s more. A busy host slows recovery, which computes, far more than a failover, which waits.

Copies of those stores were then opened in new JVMs, with a profiler. This is the opening thread's time, in ms. Two others load and apply beside it.

| | reading the checkpoint | reading the log | loading states | of which bills | applying the log | the rest |
|---|--:|--:|--:|--:|--:|--:|
| 15,000 | 19 | 32 | 48 | 18 | 34 | 46 |
| 150,000 | 26 | 15 | 157 | 122 | 22 | 45 |

**Rebuilding the index is reading and applying the log,** which took 37 to 66 ms and doesn't grow with the partitions. What grows is loading states, and most of that was the tenants' bills, which came after the second look.
Every row of a bill, in every part of the checkpoint, interned its tenant's name.

| tried, five runs each on four shared cores | 15,000: median, ms | 150,000 |
|---|--:|--:|
| 0.4.0's way | 275 | 493 |
| **A name is interned once for each total, and no stream is made for each part** | 281 | 408 |
| The same, never interning | 299 | 447 |
| The same, with the states' classes initialised beforehand | 261 | 431 |
| The same, with `-XX:Tier3DelayOn=0` | 276 | 415 |

Single runs differed by a third, so only the first change shows. In an earlier series, the AOT cache saved a seventh, stopping at the first compiler a third, and both together almost half. Nodes of two cores have both, and took 103 to 114 ms with 5,000 partitions, under load.

**What binds** at a node's true share is the JVM: the profile is flat, and most of it is code that runs for the first time. Ten times that share could come under the failover only if states were loaded after the store has opened.
That wasn't built. The node can't follow a journal without its state, so it would be back no sooner, and the verdict on lost data needs the replay. No client waits for any of this, since new leaders have nothing to rebuild.

## The rules in 0.4.0

The store maps the newest checkpoint. Two threads load the replicas' states from it while a third reads and verifies the
log after it, and then all three apply the records, by their headers alone. The last recovered bytes are written again
and flushed. All of that is in the logged time. Appends are held back once 320 MiB of log is waiting for a
checkpoint, which bounds the replay even when checkpoints stall. If the storage thread then finishes nothing for two seconds, or no checkpoint for six, the node tells its journals that it has no room,
as if its disk were full. It then hands over those that it leads, and is left out of the others' in-sync sets and sent no entries.

After a mere crash nothing else is written. The log goes on at the address where it ended, in a new segment with a new
salt, and a later replay reads each segment only up to the next one's address. Files that were left over are deleted
after the next ordinary checkpoint. The tables of contents of the segments that were replayed are deleted at once, since those
may now end elsewhere. Only on an empty disk, at an [upgrade](../../docs/internals/formats.md#data-of-earlier-releases), after a loss, or after a crash within a REWRITE, does the store
take a checkpoint before it opens, and skip the addresses that were in doubt.

Replay stops at the first bad record. If no later record or segment shows that it had been flushed, it was a torn write,
and nothing is said. Otherwise data was lost: the store keeps the valid prefix, logs an error and takes a **new disk id**,
so that the controller doesn't count on what it once held. It does the same if a data file is missing or short. With no
readable checkpoint it replays from address 0 if it can, and otherwise sets the files aside and starts empty. A disk of
another node, or in an unknown format, is refused.

Release 0.2.0 took a batch of over 4 MiB for such damage. If the records that it gave up are still on the disk, they are replayed into each replica that hasn't changed since (`AbandonedLog`).

A checkpoint file that can't be read gives way to its twin, if that is sound. A bad sector past the log's END doesn't matter. If one
that replay needs can't be read, or neither checkpoint, the store is **withheld** (`DeferredRecovery`): it changes nothing, since such errors may pass, and may
have struck every replica. The node runs its voter and follows the metadata, but doesn't register. It repeats the reads that failed each second, and
if they work it exits, and has lost nothing at its next start. After five tries it gives the sector up, as soon as the controller knows it to be down, and each of its journals has a leader elsewhere that has just answered it
(`OtherCopies`). Its journals are those that list it, those that it holds, and after lost metadata any that is unverified. It gives up nothing while it knows more than the controllers. [An operator can do so sooner](../../docs/runbooks/lost-disk.md). That is a loss like any other, and the segment is set aside,
leaving a copy of the part before it. A device that gives neither a checkpoint nor the start of any data file doesn't open at all.

The search for a later record goes only 32 KiB past an END, so a restart doesn't read through a reused file. Without an END,
after a torn write or damage, it goes to the end of the file.

A log that was cut off cleanly after the last checkpoint looks like an older copy of the disk, which no node can detect.
Replication is built to cope with that. A copy that was only just made may not be on the disk yet, so before it opens the
store a node [flushes every file that changed lately](../bugs/storage/files-found-at-start.md). That is not in the logged time.

# One log for all of a node's journals
<!-- index: Storage | one flush for all of a node's journals -->

**Problem.** A node holds about 30 journal replicas, and a write is acknowledged only once it is flushed. With a file for
each journal, a busy node flushes 30 files a round, and 30 nodes on one disk flush 900.

**Measured** with `FlushBenchmark`: 30 nodes on one ext4 virtual disk, each writing and flushing as fast as it can for 2 s.
The 30 files of a node are flushed in parallel, which is their best case. Two runs; other work kept the machine busy
(load average 97 to 143 on 32 cores), so read the ratios rather than the absolute figures.

| a node writes in a round | layout | rounds/s, all nodes | p50 ms | p99 ms | CPU a round |
|---|---|---|---|---|---|
| 2 KiB | a file for each journal | 674, 576 | 52, 59 | 77, 83 | 15.9, 14.7 ms |
| | one growing log | 14,432, 10,370 | 1.9, 2.7 | 5.2, 6.7 | 0.12, 0.13 ms |
| 30 KiB | a file for each journal | 536, 555 | 44, 41 | 211, 170 | 16.9, 17.6 ms |
| | one growing log | 9,398, 7,122 | 2.7, 3.9 | 8.6, 8.5 | 0.17, 0.21 ms |
| 256 KiB (one run) | a file for each journal | 323 | 63 | 313 | 25 ms |
| | one growing log | 4,348 | 5.6 | 19 | 0.31 ms |

The disk gave 10,000 to 20,000 flushes a second however they were spread. Files for each journal would use up the whole
50 ms that a quiet tenant's acknowledgement may take, on flushing alone.

**A third option**, not built: a node-wide log for the flush, and files for each journal written lazily behind it. It
writes every byte twice. All it buys is old data in journal order, and nothing needs that: consumers read by partition,
and a replica that is far behind copies by partition too (catch-up-by-partition.md).

**Chosen:** one log, in which the bytes stay until they expire or are split. The costs:

- A failed flush takes the whole node out, not one replica. On one disk, it would anyway.
- Damage in the last 32 MiB cuts every journal's tail there, because the lost record could have been anyone's truncation.
- Dropping a replica frees its space by splitting, not by deleting files.

## Files and layouts in 0.4.0

| name | holds | if it is damaged or missing |
|---|---|---|
| `….damaged` | nothing; that data file is damaged, and waits to be mended | the scrub finds the damage again |
| `spare-…` | a retired segment, for the log to write over | a new file is made instead |
| `stopped-RUN-N` | nothing; that incarnation stopped cleanly, having flushed N bytes of the log | after an outage, its journals wait for a second member |
| `reserve-N` | 4 MiB of zeros; 16 to 128 MiB in all, plus three times a whole checkpoint | written again |
| `erased-N` | nothing; the first N deletions of topics have been dealt with | the files are searched once more |
| `scrubbed-ADDRESS` | nothing; a long pass of the scrub has got this far | the pass begins again |
| `skip-unreadable-…` | nothing; an operator's leave to start without the unreadable part of that file | the node waits until others lead its journals |
| `lock` | nothing; keeps a second process out | |

All numbers are big-endian. Every byte of a data file has an *address*, the one in the file's name plus its position.

### Records

Segments and sorted files are sequences of records (`LogRecord`). A segment's file may go on past its records, with zeros
or with whatever it held in an earlier life.

```
byte size field
   0    4 checksum     CRC32C of the rest, xor a hash of the record's address and the file's salt
   4    4 length       includes this header
   8    1 kind
   9    4 replica      a random key. A journal's next replica on this node gets another.
  13    4 unflushed    how many bytes before this record were not known to be flushed
  17      body
```

| kind | body |
|---|---|
| 0 IDENTITY | format version (4; now 9), node (4), cluster (8). It starts every file. |
| 1 BATCH | partition (8), journal time (8), the partition's bytes before (8), position (8), epoch (4), position minus committed end (4), the client's batch |
| 2 COPY | the same, but with no position and with an *origin* for the epoch: 1 if it mends, or else its transfer's number |
| 3 CONTROL | committed end (8), the entry as a [structure](../../docs/internals/formats.md) |
| 4 TRUNCATE | committed end (8), new end (8) |
| 5 INSTALL | committed end (8), the transfer that it completes (4), the length (4) and bytes of a journal's state |
| 6 CREATE, 7 DROP, 12 SHELVE | the journal (4); nothing; nothing |
| 8 MARK | nothing. It follows the last flush before a lull. |
| 9 REWRITE | committed end (8), end (8). Those entries follow again, to get them out of a damaged segment. |
| 10 END | nothing. It follows each write to a segment, and the next write replaces it. It is no part of the log. |
| 11 TRANSFER | committed end (8), then a structure: the number (4) of the transfer whose copies follow, and the position (8), epoch (4) and epoch id (8) of the state that they lead to |
| 13 ERASED | zeros, where a deleted topic's batch was |

A record is valid only at its own address, so neither a misplaced write nor a client's batch can pass for one.

### Index runs and tables of contents

Both are *runs* (`IndexRun`, `IndexBlock`): immutable trees of blocks of 64 entries, children first, ending with the root's
length (4). A block is a checksum (4), flags (1) and its entries. An entry describes one batch: replica, partition, end
offset, record count, size, highest timestamp, journal time, the partition's bytes so far, leader epoch, address and origin. Only what
differs from the previous entry's prediction is stored, as varints. One descent finds a batch by offset, by journal time,
by size, by epoch or by timestamp.

Each checkpoint and each rewrite adds a run. A run is merged with all newer ones once they are twice its size. Entries are
never deleted: one is **live** while its replica exists, its data file exists, it lies between the partition's [local start](../../docs/internals/tiering.md#three-offsets) and
next offsets, it is no older than the partition (whose id can return after lost metadata), and it wasn't truncated or left by an abandoned transfer. Of two live entries for a batch the newer wins,
which is how rewriting and mending move batches. `RunIndex` is all that the rest knows of this.

### Checkpoints

A checkpoint file is a series of frames: checksum (4), length (4), then a `Checkpoint`. First comes what later frames
build on: the identity, the data files removed and added, and each replica's state. The first frame is whole; later ones
have only the files, partitions and producers that changed. Then comes what matters only in the last frame: a sequence
number, the disk id, the log's address, the next sorted address, the index's health, the index runs, and for each
replica where its uncommitted entries lie, its completed transfers, its truncations and its early trims. Any open transfers follow, so that a restart can go on with them, and last each replica's early evictions. A state's
partitions and producers are rows of 8-byte numbers (`Partition`, `ProducerTable`), so that they load in bulk. It also
says where each of its epochs began (`EpochStarts`), and ends with a numbered section for each feature's state machine. A new pair of files is started once the changes outweigh both the whole and 4 MiB, or after 256 checkpoints, or one for each 128 KiB of the whole if that is more.
It is made gradually: each checkpoint is appended to the old pair as usual, and gives the new pair about 1 MiB of whole states, or one large state, and the changes of those that it has already.
Those frames end after the states, and a file with nothing else is passed over at a start. After damage, or on a tight disk, a single checkpoint makes the new pair, and the engine encodes 8 MiB of states in each tick.
While a new pair doesn't fit on the disk, the old one goes on, or its one sound file if the other is damaged. If both are, a single new file takes
the space of one. If even that doesn't fit, the damaged ones go on until their checkpoints have freed some.

One is taken every 32 MiB of log, after 6,000 records but no more than three or four times a second for those, or after 5 s if anything changed.
A busy engine encodes about 16 KiB of it, or one journal, after each flush. **A file is deleted only
after a checkpoint that no longer names it is durable**, and that checkpoint includes the trims that made it useless.

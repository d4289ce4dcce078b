# A cleaned copy is a sealed piece
<!-- index: Storage | compaction writes a copy through the journal, and lists it as a piece with a negative number -->

**Problem.** Streams with state, Connect, schema registries and MirrorMaker 2 all failed at `cleanup.policy=compact`. Storage takes any gap in a piece's offsets
for damage, and catch-up copies only new offsets, so no replica can rewrite its own files.

| option | verdict |
|---|---|
| Each replica rewrites its files | Not built. A returning replica would keep deleted keys, and mending would mix passes. |
| Survivors are appended again | Not built. Offsets would change. |
| A copy through the journal, with a row and a read path of its own | The first plan. Reads, read-ahead, searches, trims across journals, handoffs, sizes and the audit would each have needed a second case. |
| **The same copy, listed as a sealed piece** | Chosen. All of those work on it as they are, but for one rule in `Piece` and the marks for ages. |

A piece had been ruled out because the controller numbers pieces. A negative number needs no controller, and sorts before all the others.

## Smaller choices

- **Ids.** The plan took two bits from the index, but stored ids use all thirteen. One bit came from the topic's number instead, which shortens the clock's useful range from 47 years to 31. One kind of annex is still free.
- **Wide gaps.** A jump after a loss is about 10^14 offsets, or 60,000 empty filler batches in every pass. A second copy and a recorded gap cost nothing, and no client sees an empty batch.
- **Records.** Kafka's builder holds a record whole, and one may inflate to 128 MiB. Records are streamed instead. Kafka's offset map uses MD5, for which colliding keys are known, and is out of the core's reach; ours is one array, over SHA-256.
- **A new leader starts again**, and no move waits for a pass. Going on would need the first pass's end and horizon in the state. Holding a move back would keep a hot partition beside quiet ones.
- **One pass at a time on a node.** A large one delays other tenants' cleaning, though not their traffic. Interleaving would take a key map each.
- **A tenant's cap on retention applies**, or `compact` would be a way round it.

## Wrong guesses, which the simulator found

- Retention looked up a partition's route only among those that had moved, so a copy in one that never had was listed for ever.
- A set-aside file's name held a signed id, which the next sweep couldn't parse.
- A read of a sealed piece that found nothing used to mean "deleted". Now the successor may have copied the messages and freed the piece: 2 seeds in 1,000.
- A size limit that had been applied wasn't applied again after a swap had changed the batches.

The differential test showed that Kafka refuses a record without a key for that, whatever its timestamp.

## Numbers

500 MB over 10,000 keys, read from the start (`benchmarks/compaction.py`; one run each).

| settings | Kafka | Quire |
|---|---|---|
| Defaults, after 45 s | 500 MB | Not run. A simulated story has it cleaned between 14 and 17 minutes |
| `segment.ms=10000` | 500 MB | 10.0 MB, after 3 passes that read 1,036 MB and wrote 30 MB |
| Segments of 16 MiB | 14.3 MB | Not run |
| Segments of 8 MiB | 11.1 MB | 19.0 MB: what is left is just under the dirty ratio |

The first Kafka runs all gave 11 to 14 MB, because the benchmarks' Kafka has 16 MiB segments.

Other topics pay one look-up in a primitive set for each batch, and two comparisons for each record. That was not measured, and nor was the cost of `bin/faults --compacted`.

## The rules in 0.4.0

A large partition's survivors go into up to 32 copies, of at least 1 MiB each. On [scarce or full disks](../../docs/internals/storage.md#a-filling-disk), a pass first estimates them (`CopyPlan`). If they need more than three quarters of what is left before full, and more than 1 MiB,
it rewrites only a stretch (`PassPlanner`), and the swap keeps the other copies. It takes the first of these that has room:

1. all from the start, ending early;
2. neighbouring copies that would each shrink by an eighth;
3. the next uncleaned messages. If few of them go, that takes only half of the pass's room, and waits while there is too little for a whole copy. At 64 copies, some are merged instead.

The last two, and dividing the copies by size, need cluster version 3. A superseded message in a copy that is kept becomes a [leftover](../../docs/internals/compaction.md#queues).

Such a pass still removes what the later keys supersede, which makes room for the next. But it relies only on successors that are in its own journal, or that it copies, since another journal may lose them or have an older backup.
So a compacted partition leaves a hot journal for its home only once most of it is cleaned. Disks tell their room only while it is scarce, so a pass that has run out leaves the next the room that it found (`CopyRoom`).

Survivors of small batches share a batch. Those of a large one stay together, and are halved only if they exceed `max.message.bytes` even at a high level of compression.

- A message that stays only for a queue is a **leftover**. The open piece remembers the range of these, and the next pass reads their keys again (`Survivors`). A tombstone outlives its key's leftovers by `delete.retention.ms`. When its time begins anew, so does that of the tombstones after it.
- A pass that finds a queue without a worker notes that in the journal. A worker's arrival undoes the note. A week after it the queue is no longer spared, and an entry after each swap counts what it has lost.
- A partition that was added to its topic gets a group's queue only when a worker comes. So before each pass, its leader asks the first partition's which groups [enrolled](../../docs/use/queues.md#how-it-works) before it was added (`QueueAttendance`).
  It **reserves** a queue for each that has none, which clients don't see, but which is spared and abandoned like any other. The partition isn't cleaned while that leader doesn't answer, or a reservation has no room.
- A cleaned copy can't mark a message as aborted. So those go even if a `read_uncommitted` queue has yet to finish them, and the same entry counts them.
- A group that began at cluster version 1 may never have enrolled. So a node's first pass over a topic's added partitions also asks the leaders of all its partitions for their groups (`UnenrolledGroups`),
  and waits for every answer. The node asks again only while it finds such a group. It doesn't ask while 0.3.0 leads any of them.

### Where a copy differs

| question | answer |
|---|---|
| How old is a message, or a tombstone? | The copy's batches are new, so the open piece keeps up to 16 marks for each of these (`Cleaning`). They travel with it, and only ever make a message seem younger. |
| Where did a leader epoch end? | Within a copy, [at the first survivor of a later one](../bugs/reads/cleaning-moved-the-end-of-an-epoch.md). A consumer that had read its last messages would take any earlier end for truncation. |
| Is this batch a producer's repeat? | Survivors name no producer, so to that search they count as deleted. |
| What if a read meets a swap? | It is made again (`AcrossSwaps`). One that was prepared for a later fetch is not used. |
| What if a pass ends within a batch? | That batch stays whole, so it overlaps the copy. A reply ends between them, and a search by time skips the overlap. |
| What if survivors are over 2^31 offsets apart, as after an [accepted loss](../../docs/internals/accepted-loss.md)? | No batch can span that, so the pass begins another copy, and a gap is recorded between them. |

## Beside Kafka

`benchmarks/compaction.py` writes 500 MB over 10,000 keys of 1 KB, waits, and reads the partition from its start. These are single runs of three nodes on six cores of an AMD EPYC, with data in memory,
after 45 s for Kafka 4.4 and 15 to 25 s for Quire.

| topic's settings | Kafka serves | Quire serves |
|---|---|---|
| `segment.ms=10000` | 500 MB, in 0.95 s | 10 MB, in 0.04 s |
| `segment.bytes=8388608` | 11 MB, in 0.06 s | 19 MB, in 0.04 s |

Kafka never cleans its active segment, and closes that only at a later write. So with its default of 1 GiB it goes on serving all 500 MB, whereas Quire's defaults clean them after 15 minutes.
The price is that survivors cross the network again: in the first row 30 MB went to each follower, beside the 510 MB that were produced.

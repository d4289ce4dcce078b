# A retry across a restore was stored twice
<!-- index: Producers | backups have producers' rows, and a retry whose row is missing is refused -->

**Found by** a reading of the manual, which said only that sequence numbers aren't restored.

**Cause.** A restored partition knew no producer. A batch that was backed up, but whose answer never reached its producer, was new to it.

| Option | Verdict |
|---|---|
| Search the log for each unknown producer | It reads the whole partition from the bucket for a producer that never wrote there. A first batch can't be told from a new producer's |
| Search only from the batch's timestamp on | Topics with append times, and some clients, stamp a retry afresh |
| Back the rows up, and cut them at the restore | A row is newer than the backup's messages. 0.2.0 would not cut it, and so would confirm lost batches |
| **Back the rows up, and cut them with the piece** | Chosen |

**Fix.** A saved piece has the section that a handoff has. `SavedProducers` keeps in each row only the batches that the same manifest saves, off the engine's thread. That is enough: a producer sends at most five batches before it
has an answer, so an unanswered one is among the five that its row remembers. A row that is left empty is dropped. A producer whose later batches were lost may leave one gap, as after any accepted loss.

The first version didn't tell a backup under way of rows that expired or were recalled. Six of 300 random schedules showed that.

**A second pass.** At first a backup also left out batches that were over an hour old. They are now saved.

**An attempt that was undone** saved batches in earlier pieces too, which another journal's backup may lack ([the patch](a-retry-across-a-restore.patch)). What a restore lacks becomes a gap, so `Sequencer` overlooked a remembered batch that lay in one.
It passed 750 random schedules, and an independent test then broke it twice. Both bugs were worse than the duplicate, and neither was in a release.

- A cleaning makes gaps too, where it leaps over a jump. A superseded batch then passed for a lost one: its retry overwrote a newer value, and a transactional producer's next batch was fatal.
- A trim drops gaps. The retry of a lost batch was then confirmed, and never stored.

So gaps don't say what was lost. The rows would have to be cut once, by a new kind of entry beside each hole, and in every piece that has been handed them.

**Cost.** Up to 160 bytes in a manifest for each row of the journal's table, which keeps a producer for a day. That is at most 2 MB for each GiB of heap. An hour could fill the table too, but rarely did.

**What that left.** A retry was stored twice if its partition had moved since its batch, if its producer had been archived, or if over 8,192 remembered producers wrote to its partition. Giving up a damaged archive had the same effect.
Saving the archives was not tried. A row names its archives by their journals' positions, which a restore doesn't keep, and a superseding row may lie in a journal whose backup is older.

## Failing closed

Saving more rows had failed twice, so a batch that nothing can judge is now refused. That takes an id from before the restore, no row, and either a client that stamps its retries afresh, or a first timestamp that isn't above all that were restored.
A search of the archives that meets a gap applies the same rule, with the ranges that it couldn't read. That needs no new state.

| The timestamp to compare with | Verdict |
|---|---|
| The partition's latest | It rises with others' writes, so an honest producer in a busy partition would keep failing |
| One for the cluster, or the time of the restore | One tenant's future timestamp refuses everybody, or its own retry gets through |
| That of the listed pieces below the jump | Retention drops them, perhaps seconds after the restore |
| **One for each restored piece, kept beside its archives' ranges** | Chosen. It moves and expires as they do, for about 130 bytes of heap by the objects' sizes |

The backup's own counter of ids may be older than its journals, so the end of the restore records which ids are old. A restore therefore needs cluster version 3, which any new cluster has.

| The error | Verdict |
|---|---|
| `OUT_OF_ORDER_SEQUENCE_NUMBER`, `UNKNOWN_PRODUCER_ID` | Java sends the batch again under a new epoch |
| `DUPLICATE_SEQUENCE_NUMBER` | It confirms what may be lost |
| A validation error | Those promise that nothing was appended |
| **`UNKNOWN_SERVER_ERROR`, with a message** | Chosen |

Three cases came from thinking through what clients do after that error.

- Java and librdkafka begin a new epoch, and send their later batches again. So the rule goes by the id alone.
- librdkafka does that in its other partitions too, where a restored row would take the new epoch for new messages. So a row that hasn't changed since the restore answers only for its own epoch.
- It may also put fresh messages behind the old ones in one batch. So the first timestamp decides, and not the highest.

A transactional producer keeps its id when it restarts, so an archive that was given up counts only against a transaction that began before that archive's last message. After a restore it gets a new id.

**Cost.** A producer without a row is also refused a batch that the restore had lost, which used to be stored. It is told, and nothing is confirmed wrongly. Clients that stamp afresh must restart.

**Tests.** `RetryAfterARestoreTest`, `DamagedArchiveTest` and `SequencerTest`. Each schedule that restores a cluster repeats its producers' last restored batches. `aProducerIsStillKnown…` and `aRetryOfABatchThatTheEarlier…` fail with the patch above.

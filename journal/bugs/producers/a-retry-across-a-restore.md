# A retry across a restore was stored twice
<!-- index: Producers | backups now have producers' rows, cut to the saved messages -->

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

**What remains.** A retry is stored twice if its partition has moved since its batch, if its producer had been archived, after a day's silence or for lack of room, or if over 8,192 remembered producers wrote to its partition. Giving up a damaged archive has the same effect.
Saving the archives was not tried. A row names its archives by their journals' positions, which a restore doesn't keep, and a superseding row may lie in a journal whose backup is older.

**Tests.** `RetryAfterARestoreTest`. Its `aRetryOfABatchFromBeforeAMove…` and `aForgottenProducersRetry…` are expected to fail. `aProducerIsStillKnown…` and `aRetryOfABatchThatTheEarlier…` fail with the patch.

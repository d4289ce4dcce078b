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

**Cost.** Up to 160 bytes in a manifest for each producer and partition that was written in the last hour.

**What remains.** A retry is stored twice if its batch was over an hour old at the last backup, if its partition has moved since, if its producer had been archived for lack of room, or if over 8,192 producers wrote there in that hour.
A batch in an earlier piece is left out because another journal's backup may lack it. Giving up a damaged archive of producers has the same effect.

**Tests.** `RetryAfterARestoreTest`. Its `aRetryOfABatchFromBeforeAMove…` is expected to fail.

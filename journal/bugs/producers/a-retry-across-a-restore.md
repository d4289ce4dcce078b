# A retry across a restore is stored twice
<!-- index: Producers | open: backups have no sequence numbers -->

**Found by** a reading of the manual, which said only that sequence numbers aren't restored.

**Cause.** A restored partition knows no producer. A batch that was backed up, but whose answer never reached its producer, is new to it. Giving up a damaged archive of producers has the same effect.

**Open.** Neither option has been built.

| Option | Obstacle |
|---|---|
| Back the producers' rows up | A row is newer than the backup's messages, so it would confirm lost batches unless it is cut back at the restore. 0.2.0 would not cut it |
| Search the log for each unknown producer | It reads the whole partition from the bucket for a producer that never wrote there. A first batch can't be told from a new producer's |

**Test.** `RetryAfterARestoreTest` is expected to fail.

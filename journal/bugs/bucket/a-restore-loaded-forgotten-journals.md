# A restore loaded the backups of forgotten journals
<!-- index: Storage | after lost metadata, stale folders passed for young journals -->

**Found by** an independent test of the operator's tools.

**How it showed.** A node was added, a partition moved among its journals, and the metadata then went back to before that node. Long after the loss had been accepted, a restore had none of the partition's 500 later messages. It stated the time of the old loss.

**Cause.** A restore takes any folder of backups beyond the catalog's journals for a young journal's. The stale piece in it had a higher number than the live one, so the audit went by it.

**Fix.** Every epoch after an accepted loss is at least the era, which is in the name of the catalog's backup. A young journal's backups with lower epochs are passed over. That also holds if a new journal has the id, and has yet to make its first backup.

**What is left.** Those folders stay in the bucket until a journal has their id.

**Test.** `RestorePlanTest.backupsOfJournalsThatLostMetadataHadMade…`.

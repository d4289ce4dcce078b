# One busy compacted topic stops its journal's backups
<!-- index: Storage | a late partition now stays as the previous backup has it -->

**Found by** an independent test of the bucket. A 40 MB table was cleaned every 4 s, and took 10 s to copy. No backup of its journal ever finished, and a neighbour lost all its messages at the restore.

**Cause.** A cleaning replaces the whole table, and one range that couldn't be read failed the whole manifest. A large table would have held up its neighbours even without cleanings.

| option | verdict |
|---|---|
| Make the cleaning's last step wait for the copy | It holds the node's cleaner, and the neighbours still wait for the table |
| Leave the partition out | Its old keys would be lost |
| **Keep its previous backup, and copy on** | Chosen |

**Fix.** Copying goes smallest first and has a time limit. `PartialManifest` carries each unfinished partition over, with just the extents that it had, and keeps the previous stated time. `LateCopies` keeps new cleanings of it
from beginning while the copying gains, and never while the bucket fails.

That failed if the previous backup had the partition's messages from the map, as after a restore or a change of policy, and they had been cleaned since. But the map lists dead extents until a pass retires their objects.
So such a partition is now read from the previous manifest, and checked against today's map. Passes wait meanwhile, for up to three hours, which still erases a deleted topic within a day.
The first test of this passed without the fix: its bucket was slow from the start, so the table was never cleaned.

**What remains.** If that first copy takes over three hours, the journal's manifest waits for the rest of it. While a table is late, the cluster's stated time is the table's, though other topics reach further.

**Tests.** `BackupCopiesTest.aTableThatIsCleanedFasterThanItIsCopied…` and `aTableWhoseTieredMessagesHaveJustBeenCleaned…`.

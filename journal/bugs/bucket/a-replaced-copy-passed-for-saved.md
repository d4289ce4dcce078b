# A replaced copy passed for saved, and a restore lost a table's old keys
<!-- index: Storage | a moved piece entered a backup while the cleaned copy that it lists was in none -->

**Found by** the simulator's schedules with all features at once (seed 10000454).

**How it showed.** A restore said that it was complete up to 2.9 s, and lacked every key that had been written before 2.7 s. It takes no failed node:

1. A compacted partition is cleaned in journal A, moves to B, and comes back, as one does that turns hot and cools.
2. It is cleaned again, before A's next backup. That is likelier while A's backups are late or fail.
3. B makes a backup, and the cluster is lost.

**Cause.** B keeps its piece out of its backups until A has saved the copy that the piece lists. A also said yes if that copy was gone, since a copy that another journal has replaced goes only once its successor is saved.
But one that A itself has replaced goes at once. The restore then went by B's piece, whose copy no backup had.

**Fix.** For a copy that is gone, A says yes only after a backup that began since, and that has caught up with the partition (`JournalBackups.hasSaved`).
Waiting for A's present copy instead would never end for a table that is cleaned more often than it is saved.

**Cost.** In that case B's piece waits for one more of A's backups, and the time that B's backups vouch for waits with it.

**Test.** `BackupCopiesTest.aTableThatIsCleanedBeforeAndAfterAnOuting…` restored none of its three keys without the fix.

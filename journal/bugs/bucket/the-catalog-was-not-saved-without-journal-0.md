# The catalog wasn't saved while journal 0 was down
<!-- index: Storage | one node now stands in, with a clock that goes on from the latest backup's -->

**Found by** an independent test of backups.

**How it showed.** Journal 0's three nodes were down, and the rest of the cluster worked. A topic was made and written, and twenty periods later a restore came back without it.

**Cause.** Only a replica of journal 0 saved the catalog, and only while that had a leader.

**Fix.** The node that saves a cluster without journals also stands in while journal 0 has no leader. Old backups are deleted by the times in their names, so its clock goes on from the latest name's.
Letting the lowest journal with a leader do it was rejected: each journal has a clock of its own, and one that was ahead would have deleted twelve hours of backups at once.

**Test.** `BackupAgeTest.theCatalogIsSavedWhileTheFirstJournalHasNoLeader`.

**Cost.** One more backup of the catalog whenever journal 0 loses its leader.

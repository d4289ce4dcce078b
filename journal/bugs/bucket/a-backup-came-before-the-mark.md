# A take-over took a young cluster for one of 0.2.0
<!-- index: Storage | a finalised cluster's catalog is saved only once the bucket lists its mark -->

**Found by** random schedule 10013338 at 39fe50d8.

**How it showed.** A cluster that had never run 0.2.0 was lost soon after its first backup. The take-over said that it had run 0.2.0, and asked for `--stopped`.

**Cause.** Nodes write [the mark of a finalised cluster](take-over-trusts-marks-from-before-a-rollback.md) on the side, and try again only at their next check, which is 30 s later by default. The bucket had forgotten those uploads, but kept a backup.

**Fix.** Before its first backup of a finalised cluster's catalog, a node sees that the bucket lists the mark, and writes it if not. That costs one LIST for each new leader of journal 0.
Putting the version in the backup would have changed its format.

**Test.** `TakeOverTest.aFinalisedClusterThatIsLostRightAfter…`. The seed passed with this change alone.

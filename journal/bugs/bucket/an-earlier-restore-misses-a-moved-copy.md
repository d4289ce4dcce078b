# A restore to an earlier time missed a moved table's copy
<!-- index: Storage | wrong clocks chose a backup with the partition's new piece, and one from before the copy that it lists -->

**Found by** the seeded test of restores, at seed 38, once other changes had shifted its timing.

**How it showed.** A restore with `--as-of` vouched for a compacted partition, and brought back 4 of its offsets. Three of its seven keys were gone.

**Cause.** The partition was cleaned and then moved. `ForeignCopies` has the new journal save the piece only after the old one has saved the copy. But `--as-of` chooses each journal's backup by its own leader's clock.
One was ahead, so the restore took the new piece with a backup from before its copy. The search for removals compares only a journal's own earlier backups, and none of those had that copy.

**Fix.** With `--as-of`, the plan checks that each copy which a partition's latest piece lists is in a chosen backup. If not, it names the topic, and changes nothing unless the operator accepts that.
It also names a copy that had merely expired between the two backups. Choosing an earlier backup of the new journal instead would spare the operator a second try, and wasn't built.

**Cost.** A set of the copies, while a restore is planned.

**Test.** `RestorePlanTest.aRestoreAmidDeletionsCleaningsMoves…`, seed 38.

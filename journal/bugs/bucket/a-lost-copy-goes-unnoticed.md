# `tier verify` misses a lost object of the backups
<!-- index: Storage | copies were used again unchecked -->

**Found by** an independent test of the bucket. It deleted the object with a table's backup. 82 later backups named it, `tier verify` found all sound, and no key survived the restore.

**Cause.** A backup used its predecessor's copies without looking, and verification followed only the map, which doesn't list them.

**Fix.** Each backup first lists the copies, and asks by name for any that the listing lacks. An hourly check does the same in an idle journal, and reads the latest manifest and catalog.
`tier verify` reads every byte of the copies. Whatever is lost is made again at once, and a restore that needs a lost object says so first.

**Cost.** One listing for each backup of a journal that has copies.

**Tests.** `BackupCopiesTest`, and `RestorePlanTest.aRestoreThatNeedsALostObjectIsRefused`.

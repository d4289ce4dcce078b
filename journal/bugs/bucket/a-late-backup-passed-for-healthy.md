# A late backup passed for healthy
<!-- index: Storage | the age is now that of the oldest message that the latest manifest lacks, and outlasts a change of leader -->

**Found by** reading, after independent tests had shown three ways for backups to miss far more than ten minutes.

**Cause.** A leader measured how long ago it had first noticed a change, and took any manifest without a late table for complete. So the age began again with each leader, and a manifest that left out a moved table, or an hour of uploads, counted as fresh.

**Fix.** The age is that of the oldest message that the latest manifest lacks. A new leader that fails to do better takes it from its predecessor's manifest, and so does a new saver of the catalog.
A node warns once it passes ten and a half minutes: the promised ten, and the backup that is under way. A backup that was already behind when it was made is followed by another in half a minute.

The upload backlog's own figure wouldn't do by itself. After a restart it gives a piece's oldest retained message, which may be days old. The manifest's stated time errs early among wrong clocks. The later of the two is used.

**Tests.** `BackupAgeTest.aLateBackupIsReported…` and `aBackupThatGoesOnWithoutAMovedTable…`. `aBusyClusterWhoseBackupsKeepUp…` guards against false alarms.

**Cost.** `quire_bucket_backup_lag_seconds` now includes the wait for an upload, so in a busy cluster it swings between five and ten minutes, and not between none and five.

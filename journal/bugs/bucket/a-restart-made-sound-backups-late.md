# A restart made sound backups late
<!-- index: Storage | a backup that was nearly two periods behind was followed by a whole period's pause -->

**Found by** an independent test of the operator's tools. After a clean stop of all nodes, the cluster was DEGRADED for 240 s, and a restore stated a time 868 s back. No message was missing.

**Cause.** A new leader's first backup can come before its first upload, and then states the same time as the last. The next was hurried only if that was over two periods back already.

**Fix.** The next backup begins no later than when the last is two periods behind.

**Test.** `BackupRhythmTest`.

**Cost.** Sometimes one more backup after a restart.

# A sound restore was refused after an expiry
<!-- index: Storage | a dropped piece that the backups show no longer counts against unwritten partitions -->

**Found by** an independent test of backups. It came with [the restore's proof](../../decisions/a-restore-proves-what-it-vouches-for.md); 0.4.0 restores.

**How it showed.** A topic had partitions that were never written. Another had been moved, and its first piece expired just before the cluster was lost. The restore said that messages might have been removed.

**Cause.** When a journal drops its last piece of a topic, any unwritten partition that was born there might have come and gone between two backups. That was supposed even if the backups showed whose piece it was.

**Fix.** A piece that the backups show explains the drop, and is judged by itself. Compacted topics are left as they were, since partitions that are moved together are cleaned together.

**Test.** `UnwrittenPartitionsTest`, which also shows that a partition that did come and go is still named.

**Cost.** What isn't proved grows a little: it took a journal that holds another partition of the topic, and now one that has just dropped another will do. Listing removals by partition would close both, but needs a new field.

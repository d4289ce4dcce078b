# Changes of leader put off erasing for good
<!-- index: Storage | each new leader began every period afresh -->

**Found by** an independent test of erasing.

**How it showed.** A journal changed its leader every 40 minutes, scaled down. After 28 hours a deleted topic was still in the bucket, and `quire tier status` exited with 0.

**Cause.** A leader's first turn at deleting old backups came before it had saved one, so it was skipped, and the next came an hour later. Until then it keeps every retired object.
Passes, evictions, the writing of runs, the catalog's pruning and the expiry of groups' offsets also began their periods afresh.

**Fix.** Each leader prunes right after its first backup. The others' periods end at multiples of the journal's clock. [All periodic duties](../../decisions/periods-that-outlast-a-leader.md) were gone through.

**Tests.** `BackupAgeTest.messagesAreEvictedAndErased…` and `GroupTimersTest`.

**Cost.** A new leader reads one old manifest and lists its journal's copies.

# A restore lost a moved table to one damaged backup
<!-- index: Storage | it fell back on an earlier manifest, which lacked the cleaned copy that another journal's counted on -->

**Found by** an independent test of the operator's tools.

**How it showed.** A compacted partition was cleaned and then moved, and one byte of its old journal's latest manifest was damaged. The restore exited with 0, and all 1,000 keys were gone.
A copying of the bucket that was cut in its second step did the same.

**Cause.** The restore fell back on the journal's earlier manifest. The check for a copy that no chosen manifest has ran only with `--as-of`, where [wrong clocks had shown it](an-earlier-restore-misses-a-moved-copy.md).

**The same kind,** found by reading, and the first also by the new test's seeds 180 and 241:

- The newest piece's journal had lost its latest manifest, and the piece before it had been dropped since. The restore went by a still older piece, and lacked what lay between.
- The manifest or the catalog's backup from the stated time was damaged or gone. The search for deletions then compared nothing, and found nothing.
- A run of that earlier manifest's map was lost, so removed messages passed for expired.

**Fix.** [A restore proves what it vouches for](../../decisions/a-restore-proves-what-it-vouches-for.md): `RestoredPartitions` and `UnexplainedStarts`.

**Test.** `RestoreProofTest`. With the bug put back (`vouch-for-a-table-without-its-copy`), 7 of its first 300 seeds fail, and 2 of the first 100.

**Cost.** Where backups from the stated time are lost, topics that merely expired are named too, and need `--accept-missing`.

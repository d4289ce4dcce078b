# A backup listed some offsets twice
<!-- index: Storage | a late table stayed as it was, though an upload had since tiered what its copy held -->

**Found by** random schedule 1199, once a schedule failed on an exception in a callback. It was in no release.

**How it showed.** A restored cluster threw "… comes after …" when it came to write its map of the bucket.

**Cause.** A topic became compacted while an upload was under way, so a backup copied offsets 97 to 99, and the upload then tiered them. The next backup was late with that partition, and carried it over.
`PartialManifest.isCovered` looked for gaps among the map's extents and the copies, but not for overlaps.

**Fix.** It refuses overlaps too. That backup then waits until the partition has been copied, as it does when the map has lost some of the offsets.

**Test.** `PartialManifestTest`.

## And it lost a table's oldest keys

With that fixed, the same schedule's restore lacked offsets 1 to 80, with no warning. The table's first cleaning had taken them from an earlier piece in the same journal. The late backup left out the copy,
and carried over only those pieces that had gone altogether, so it had that piece as the cleaning had left it.

A late piece whose start has risen is now carried over too. `BackupCopiesTest.aLateTableKeepsTheKeys…` restored 958 of 1,000 keys without that.

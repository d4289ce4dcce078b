# A backup listed some offsets twice
<!-- index: Storage | a late table stayed as it was, though an upload had since tiered what its copy held -->

**Found by** random schedule 1199, once a schedule failed on an exception in a callback. It was in no release.

**How it showed.** A restored cluster threw "… comes after …" when it came to write its map of the bucket.

**Cause.** A topic became compacted while an upload was under way, so a backup copied offsets 97 to 99, and the upload then tiered them. The next backup was late with that partition, and carried it over.
`PartialManifest.isCovered` looked for gaps among the map's extents and the copies, but not for overlaps.

**Fix.** It refuses overlaps too. That backup then waits until the partition has been copied, as it does when the map has lost some of the offsets.

**Test.** `PartialManifestTest`.

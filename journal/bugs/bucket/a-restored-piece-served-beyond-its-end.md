# A restored piece served batches beyond its end
<!-- index: Storage | a rewrite joined its last extent with those that the backup's map listed after it -->

**Found by** the simulator, at seed 1896, once other changes had shifted the schedules. The code is the same in 0.3.0, where it wasn't shown.

**How it showed.** A restored partition ended at offset 11, and a read gave batches up to 21. They were the old cluster's own, but the restored state knew nothing of them, such as which had been aborted.

**Cause.** A manifest had the piece up to 11, and a map that listed it up to 70. By the code, that happens when a compacted partition's copy is late, and it stays as the previous backup had it (`PartialManifest`).
It did no harm while an extent ended at 11, since a reader begins no extent at or after the end. But a pass in the restored cluster joined the extents on both sides into one block, and a reader serves whole blocks.

**Fix.** A pass ends an extent where its piece ends, which `MapRebuild` and later backups also rely on. That alone makes the seed pass.
A reader also stops at the piece's end, for objects that have been joined already.

**A wrong guess.** We feared that new writes would get those offsets, and the map would then serve the old messages in their place. A story showed that the first write after a restore always opens another piece, so sealing such a piece in the manifest wasn't needed.

**What is left.** The extents beyond the end count as live, and stay until the piece goes. No test but that seed covers the pass's half.

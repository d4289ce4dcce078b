# Eviction fell behind the uploads
<!-- index: Storage | its second read had two connections, where uploads have up to sixteen -->

**Found by** an independent test of the operator's tools. It came with the second read before eviction; 0.4.0 keeps up.

**How it showed.** At 4 MB/s a connection and 12 MB/s of writes, disks of 1,000 MiB filled in about 90 s while the uploads kept up.

**Cause.** A journal read back two objects at once, however many it uploaded.

**Fix.** A node's journals share 8 to 16 such reads, by its memory for uploads, and one journal may have them all.

**Test.** `EvictionRoundTest`.

**Cost.** Up to 64 MiB more of buffers on nodes with large heaps.

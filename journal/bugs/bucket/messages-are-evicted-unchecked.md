# Messages are evicted without being read back
<!-- index: Storage | every byte is read back after the upload and before the eviction -->

**Found by** independent tests of the bucket. One wrong byte in an upload cost 50 messages, since each check read one block. A 403 for one lost object cost 100, since it passed for an outage, in which short disks evicted everything.

**Fix.** An upload is compared byte by byte. That also guards rewrites, which replace the only copy. An eviction reads all its extents again, and any failure blocks it. An object that is refused in three rounds
while the bucket serves others is uploaded again from the disk.

Reading only at the upload would have been half the traffic, and kept rebuilds quick. But it misses damage in the hour between, and all that 0.2.0 had uploaded.

**Cost.** Each byte is downloaded twice. In an outage, the disks have only their free space, where they used to have the hour that was already uploaded too. An emptied replica copies more from its peers,
since the eviction that spares it that now has to read it all first. None of this has been measured.

**Tests.** `ReadBackTest`, `EvictionTest.anObjectWithOneDamagedByteIsUploadedAgainBeforeItsEviction`, and `EvictionOnSmallDisksTest`, whose outage case used to require the unchecked eviction.

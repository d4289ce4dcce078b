# A prepared read outlived a cleaning
<!-- index: Fetches and metadata | with a bucket, deleted keys came back from a read that another consumer had left -->

**Found by** an independent test of clients. With a bucket and a `delete.retention.ms` under 30 s, a new consumer ended up with the old values of over 40 of 60 deleted keys.

**Cause.** `DetachedReads` keeps an unclaimed result for 30 s, by open piece and offset. A cleaning changes neither, so the next consumer got the old values, and then read on where the tombstones had gone.

**Fix.** The key includes the number of the last cleaned copy, if that covers the offset. Reads beyond the copy keep their key, so that frequent cleanings can't starve a consumer that waits for a slow bucket. An outdated result holds its memory until it expires, as any unclaimed one does.

**Test.** `PreparedReadTest`.

# Cleaning moved the end of a leader epoch
<!-- index: Fetches and metadata | OffsetForLeaderEpoch gave a cleaned copy's end, though later epochs' messages lay below it -->

**Found by** an independent check of a record of requests against the promises.

**How it showed.** An epoch had ended at offset 10. After a cleaning it was said to end at 46, though offset 10 was still served with the next epoch.

**Cause.** A cleaned batch also spans the removed offsets before its first record, so the index gives too early an end. The copy's end was given instead.

**Fix.** Cleaned batches keep their epochs. The leader finds the first batch of a later epoch, reads it, and gives its first record's offset. That needs no new format, and so covers copies that earlier releases made.

| option | verdict |
|---|---|
| The first survivor of a later epoch | Chosen. It is exact unless that epoch's first messages are gone, and then no message that is served contradicts it |
| Also put a marker in place of each epoch's first message | Exact. But nearly every compacted topic would then hold markers, which clients without support for transactions may hand to their applications |
| Keep the epochs' starts with the copy | Exact, and left to do. It needs a new field in the swap, the handoff and the backup |

**Cost.** A question about a cleaned epoch reads one batch, from the bucket if need be, and fails retriably while no replica of the copy can be read.

**Tests.** `CompactionTest.aLeaderEpochEndsWhereItDid…`. The simulator had forbidden any end within a copy, because a consumer at the copy's start may hold too early an epoch. It now forbids an end below that start, and one above a survivor of a later epoch.

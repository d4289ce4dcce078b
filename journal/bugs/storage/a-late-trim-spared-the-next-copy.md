# A cleaned partition stayed over its size limit
<!-- index: Storage | a trim of a replaced copy counted as the new copy's -->

**Found by** random schedule 10000516 at 1e65c748.

**How it showed.** An idle partition with `compact,delete` kept 2,090 bytes under a `retention.bytes` of 1,105. It would have stayed so until its next write.

**Cause.** Retention measured a cleaned copy, and a pass replaced that copy before the trim was committed. The trim then cut nothing, but still noted that the limit had been applied.

**Fix.** The note is made only if the trimmed piece still held messages. Checking on the leader wouldn't do, since the swap may be appended and not yet committed. A replica of an older build still makes the note, which only keeps more.

**Test.** `SizeLimitAcrossSwapsTest`.

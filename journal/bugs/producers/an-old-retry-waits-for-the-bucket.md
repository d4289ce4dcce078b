# An old retry waits for the bucket
<!-- index: Producers | open: only the evicted original has its offset -->

**Found by** random schedule 10011302.

**How it showed.** A producer repeated a batch from long before its last five, while the bucket failed. The retry timed out until the bucket was back. The partition took other writes.

**Cause.** The answer has the original's offset, and the original had been evicted.

**Tried.** [The patch](an-old-retry-waits-for-the-bucket.patch) confirms such a retry without its offset, once its search has been stuck for 3 s. That ends the wait, but the simulator's check then fails:
only a deleted original may be confirmed so. It would trade one promise for another, so it isn't applied. Keeping more offsets for each producer only moves the limit: while one batch is unanswered at an old leader, Java sends the new one any number of others.

**Test.** `BucketOutageTest.aRetryWhoseOriginalIsInTheBucket…`, which is expected to fail.

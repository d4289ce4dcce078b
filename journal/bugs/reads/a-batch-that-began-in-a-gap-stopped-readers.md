# A batch that began in a gap stopped committed readers
<!-- index: Fetches and metadata | its aborts were never found after a restore -->

**Found by** random schedule 10016513.

**How it showed.** A `read_committed` consumer of a restored partition got errors for ever, at its first batch.

**Cause.** An earlier piece had been trimmed within a transaction's batch. Its journal's backup had the trim, and the latest piece's didn't, so the audit recorded the trimmed offsets as a gap.
The search for aborts then took the batch's first offset, which lay in that gap, as a sign that the batch had just been deleted.

**Fix.** `AbortSearches` compares the first offset after the gap.

**Test.** `RestorePlanTest.aTransactionsBatchThatWasTrimmed…`.

# ListOffsets gave too low an epoch for the start of a cleaned partition
<!-- index: Fetches and metadata | A copy that was trimmed while it was written kept the epoch of its first batch -->

An independent check of clients' records found it: 99 of 11,302 answers while a compacted partition was trimmed and moved. Each lasted under a second, and harmed no client that was watched.

**Cause.** When a copy is listed, it is cut at the partition's present start, but kept its own first epoch until it was measured again.

**Fix.** It takes the epoch that the partition has at that start. A replica of 0.2.0 keeps the lower one until the measurement, which is the harmless direction.

Looking the epoch up for each request would have made the earliest offset wait for the bucket.

**Test.** `PieceTest.aCopyThatWasTrimmedWhileItWasWrittenStartsInTheEpochOfWhatIsLeft`.

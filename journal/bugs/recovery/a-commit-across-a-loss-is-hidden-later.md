# A transaction that committed across a loss was hidden much later
<!-- index: Recovery from a loss | once its neighbours' aborts were unlisted, a scan took it for aborted too -->

**Found by** an independent test of transactions. A message was read as committed, and after 1,100 later aborts in its partition it was no longer delivered.

**Cause.** While aborts are listed, whatever isn't listed is committed. Once some are unlisted, readers scan for markers, and the scan counted every transaction that was undecided at a gap as aborted. So the answer changed as the list overflowed.

**Fix.** Before the first abort after a gap, `NoteGaps` records from which offset an already unlisted abort could span it, which is usually none. From then on aborts that span the gap stay listed, and the scan doubts only what that record leaves in doubt.
It needs cluster version 2. Such aborts are at most those that were open at the loss.

**Not chosen.** Scanning on across the gap would give an abort whose marker was lost its producer's next outcome.

**Left.** If a partition had over 1,024 aborts before a restore or a hole took some of their markers, a committed transaction that began as near the gap as the longest of those can't be told from them, and is hidden from then on.

**Tests.** `TransactionsAfterLossTest.transactionsThatOutlastALoss…`, `AbortScanTest.anUnlistedAbortWhoseMarkerIsLost…`.

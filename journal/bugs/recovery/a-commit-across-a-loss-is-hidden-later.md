# A transaction that committed across a loss was hidden much later
<!-- index: Recovery from a loss | once its neighbours' aborts were unlisted, a scan took it for aborted too -->

**Found by** an independent test of transactions. A message was read as committed, and after 1,100 later aborts in its partition it was no longer delivered.

**Cause.** While aborts are listed, whatever isn't listed is committed. Once some are unlisted, readers scan for markers, and the scan counted every transaction that was undecided at a gap as aborted. So the answer changed as the list overflowed.

**Fix.** Before the first abort after a gap, `NoteGaps` records from which offset an already unlisted abort could span it, which is usually none. From then on aborts that span the gap stay listed, and the scan doubts only what that record leaves in doubt.
It needs cluster version 2. Such aborts are at most those that were open at the loss.

**Not chosen.** Scanning on across the gap would give an abort whose marker was lost its producer's next outcome.

**Second fix.** A hole can also open among aborts that are unlisted already, when an earlier piece's journal loses its end. A commit that spanned the hole then lost its earlier messages.
Every hole reaches the edge of a piece, so `NoteCommit` records each commit that began in an earlier piece, in 28 bytes, and the scan spares those. A row keeps 8,192 of them.
Writing each commit's first offset into its marker would need no state, but the scan would have had to read on without bound to find that there is no such marker.

**What can't be done.** If the marker itself lay in the hole, among unlisted aborts, a commit and an abort leave the very same bytes behind. Such a transaction counts as aborted from the loss on, as any
other does whose decision is lost.

**Tests.** `TransactionsAfterLossTest.transactionsThatOutlastALoss…` and `aCommitThatSpansAHole…`, `AbortScanTest.anUnlistedAbortWhoseMarkerIsLost…`.

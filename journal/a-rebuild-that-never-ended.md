# A rebuild that never ended

**Problem.** A replica that was 90% copied began again when its journal changed leader. If the leader had died, writes waited for the whole second copy. With the
other two replicas cut off from each other, and resigning in turn, it had copied 50 MB of a 1 MB journal after ten minutes. From a source that took over 2 s for a reply it copied nothing at all.

**Cause.** The copy belonged to the follower's role, which ended with each epoch. And a reply that came after its request had been repeated was thrown away.

**Fix.** All that is copied is committed, so the role now goes on under a new leader that was in sync under the old one (`JournalRow.isLedByMemberOf`). After any other
election, such as one that compared logs, the new leader's history may differ, and the copy still begins again. `RangePuller` takes the answer to any request made since its last progress.

Doubling the patience at each timeout would also have ended the second case, but a source that had been cut off for a minute would then have been waited for that long again.

**Cost.** None measured. A slow source may read a range twice.

**Still open.** A restart of the copying node itself begins the copy again. Copies count only when the state that they lead to is installed, and recovery
discards the rest. Keeping them needs that state and the progress in each checkpoint, and a proof that the journal's history is still the same. This has not been tried. It costs time, and no data.

**Tests.** `RebuildProgressTest`, `InterruptedCatchUpTest`.

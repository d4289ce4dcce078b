# A table was rewritten every second behind an aborted transaction
<!-- index: Storage | a pass that could get no further than the last one still made a whole copy -->

**Found by** the simulator's schedules with all features at once (seeds 10000328 and 10000520), in which an idle cluster never fell silent.

**Cause.** A pass ends at an open transaction, or where a queue has yet to look. If only aborted messages lie between the last copy and that limit, their bytes called for a pass.
But a copy ends on a message or a marker, so the new one ended where the old one had, and the next pass was due at once. That lasted until the transaction ended, or for up to a week behind a queue without workers.
Nothing was lost, but each round replicated the whole table, and had it backed up again.

**Fix.** A pass ends after its scan if that got no further, unless tombstones or leftovers are due.
At first the scan was still repeated at each look (seed 10000737). Now the leader remembers that limit, and reads nothing until it has moved.

**Test.** `CompactionTest.aTableIsNotRewrittenAgainAndAgain…` counted 17 passes in 20 s without the fix, and none with it.

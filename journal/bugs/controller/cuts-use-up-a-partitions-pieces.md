# Cuts and their undoing froze partitions where they were
<!-- index: The controller | with a long retention, a node that slowed often ended with half a share for a week -->

**Found by** a review of the design.

**How it showed.** In the model, a node slowed for 15 s in every two minutes, for two hours, and no piece expired. A quarter of an hour after its last trouble it still did 44% of a share.

**Cause.** Each move leaves a piece until its messages expire. Partitions could leave a saturated node until they had 48, but move for balance only until 28. So they left, and never came back. Past 48 they would not have left either.
Benchmarks keep hot messages for seconds, and so never saw it.

**Fix.** Both caps are gone. Beyond 20 pieces, the time for which a move must have been worth making doubles with every two: about half a minute at 28, nine minutes at 36, and two hours at 44.
A partition that moves as often as that allows reaches 56 after two weeks. The last eight are kept for moves that it can't do without.

**Test.** `PeakFaultsTest.aNodeThatSlowsDownEveryFewMinutesForHoursLeavesPiecesForTroubleThatLasts`.

**Cost.** A partition with over 20 pieces is relieved later than before, and not at all of troubles that are shorter than its wait. A new controller begins that wait again.

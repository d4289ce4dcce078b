# The simulator's idle check dated traffic by when it looked
<!-- index: Testing and measuring | the simulator took traffic just before its deadline for late -->

**How it showed.** In a long run of schedules at 3877a2bd, seed 706572 failed with "an idle cluster flushed, replicated or changed its metadata again".

**Cause.** The check was wrong. It allows 3 s of traffic after a partition goes home, and the last commit came 2.959 s after one had. But the check looks every 200 ms,
and compared the time of the look with the deadline.

**Fix.** The traffic is also counted at the deadline itself, and any after that fails as before. The limits, 60 s and 3 s, are unchanged.

**Test.** That seed at that commit, which passes with this change alone and has the same history. Nothing in the nodes changed, so there is no cost.

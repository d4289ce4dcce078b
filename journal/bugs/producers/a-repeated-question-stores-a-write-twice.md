# A question that arrived twice stored a forwarded write twice
<!-- index: Producers | a node now remembers the last 1,024 questions of other front ends -->

**How it shows.** Found by seed 20,000,036, among the first schedules [with front ends](../../decisions/the-simulator-runs-the-front-end.md). An old leader forwarded a batch without sequence numbers.
The network delivered its `Question` twice, and the new leader appended the batch both times.

**Cause.** The core is written for a network that may repeat a message, but `FrontEndCalls` handed every copy to the front end. Today's links send each message once and by one way, so no real node is known to have met this.

**Fix.** It remembers the last 1,024 questions, and ignores a repeat, also of one that it declined: the asker may have acted on that refusal.

**Not chosen.** The highest id of each asker needs no limit, but would drop a question that another has overtaken. Keeping questions in `inHand` for longer would tell an asker that a lost answer is still to come.

**Test.** `FrontEndCallTest.aQuestionThatArrivesTwiceIsTakenOnce`.

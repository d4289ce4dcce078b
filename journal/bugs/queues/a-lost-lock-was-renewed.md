# A renewal was confirmed for another worker's job
<!-- index: Consumer groups and queues | an acknowledgement that had once got an error was let through for good -->

**Found by** an independent check of clients' records against the promises.

**How it showed.** Flushes stalled for 3 s during a Java worker's renewal, which the client repeated with success. Later that worker overran its lock, and a second one got the job. Both workers' renewals were then confirmed, three times of three.

**Cause.** `Verdicts` remembers acknowledgements that were taken but answered with an error, so that [a repeat needs no lock](acceptance-failed-yet-took-effect.md). It remembered renewals too, which end no lock, and forgot nothing. A release was confirmed for another worker's lock in the same way, though without effect.

**Fix.** It remembers only what ends a lock, and forgets that once its repeat is confirmed.

**Test.** `LocksAtPlannedStepsTest.repeatThatHasBeenConfirmed…`. The fix costs nothing.

# A redrive committed an aborted job
<!-- index: Consumer groups and queues | A letter now waits for its transaction, and says if that was aborted -->

An independent test of queues found that a `read_committed` consumer got an aborted job after a redrive. An earlier review had noted that a `read_committed` queue could write a letter for one.

**Cause.** Dead letters were copied without a look at their transactions.

**Fix.** A transactional message stays dying until its outcome is stable. If it was aborted, a `read_committed` group writes no letter, and any other marks it `__dlq.errors.aborted`, which a redrive passes over. Offsets that hold no message are no longer counted as letters.

**Cost.** Such a letter waits for every earlier transaction of its partition. Letters of 0.2.0 have no mark.

**Tests.** `ExtremeBatchesTest.abortedMessageGets…` and `RedriveTest.redriveTakesOnlyItsGroupsCommittedLetters…`.

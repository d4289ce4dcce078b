# A Java member repeated its old commit after a loss

**How it showed.** A tester of the fixes for groups ran a Java consumer that commits `offset + 1` without an epoch, and again as it closes. It was restarted just after an accepted
loss, and its successor read 80 of the 280 new messages.

**Cause.** Java's members aren't sent to rejoin, since the client finds the loss by itself. But that corrects only its position. The application committed its old offset again, which
was then marked as a commit from after the loss, so the successor was given no epoch to ask about.

**Fix.** A Java member's repeat of its last commit keeps the old mark.

**Test.** `LostOffsetsTest.andStillIsIfAMemberRepeats…`.

**Cost.** A member that reads on to exactly its old offset before it commits again has its successor read those messages twice.

**Still open.** A late commit of a *different* offset, polled before the loss, looks like one of new messages (`orCommitsLate…`, expected to fail). Refusing it, as for other clients,
would throw an exception at applications that have done nothing wrong, and has not been tried.

A tester of this fix found that it misses a consumer that assigns itself partitions (`orAssignsItselfPartitions…`, expected to fail). Its repeat looks like an operator's reset to the same offset.
Keeping the mark for both, so that such a reset would reread, has not been tried.

# A dead letter kept the disks full
<!-- index: Consumer groups and queues | A letter that retention waits for passes full disks and a suspension -->

An independent test of the operator's tools filled the disks with a queue's backlog, and rejected one job in 20. The runbook's cap on retention then freed nothing, and no tenant could write.

**Cause.** [Retention stops at a dying message](retention-took-a-message-before-its-letter.md), whose letter was excused only from `stored-bytes`. Full disks closed the same circle, and so did a suspension.

**Fix.** Such a letter passes both. On full disks it takes the room that is kept for groups, so each node lets a tenant grow by only 2 MiB in that way.

| option | verdict |
|---|---|
| Retention stops waiting on full disks | It would lose letters that were promised |
| No bound | 200 groups could each copy a topic, and stop every tenant's commits |

**Found later,** by an independent test of this fix. At first, what had expired was taken off the 2 MiB. But it stays on the disk until its file is freed, so 26 MiB of letters used up the reserve, and other tenants could commit no offsets. Nothing is taken off now.

**Left.** No letter is written once the reserve is gone too, or beyond those 2 MiB, or at cluster version 1. DeleteRecords frees the space then.

**An attempt** at the 2 MiB is kept as [a patch](a-letter-kept-the-disks-full.patch). It renews them once the disk has really gained more than the letters took. With disks of 500 MB and one job in six rejected,
the finder's script made room in two of three runs with it, and not in the one run without. Probably the first 2 MiB don't always free a file. That is too little evidence for a change that once let letters take the reserve, so it isn't applied.
Where the reserve is gone, no fix is possible that keeps the promise of a letter: `DyingMessagesTest.retentionFreesDisksWhoseReserveIsGone…` is expected to fail.

**Tests.** `DyingMessagesTest.letterPassesFullDisks…` and `letterPassesASuspension…`, and `DiskOverdraftTest`.

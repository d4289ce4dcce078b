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

That left two cases: letters beyond those 2 MiB, and disks whose reserve is gone.

**An attempt** at the 2 MiB is kept as [a patch](a-letter-kept-the-disks-full.patch). It renews them once the disk has really gained more than the letters took. With disks of 500 MB and one job in six rejected,
the finder's script made room in two of three runs with it, and not in the one run without. Probably the first 2 MiB don't always free a file. It also looked only at the leader's own disk.

## The second fix

It keeps that patch's renewal, and sizes the overdraft by the room that is really left. A tenant's letters may come to half of what remains before the journal's disks reach their next stage: full, exhausted, or short of room for rewriting.
By reckoning, that is about 15 MB on a scarce disk of 500 MB, and 100 MB on a large full one, against files of 64 MiB. Followers report that room in a new field of their acknowledgements.

| option | verdict |
|---|---|
| A larger fixed amount | What frees a file on a large disk takes a small one's reserve |
| Fixed bands of room in which letters pass | Other writers can leave a disk between two bands, where letters wait for good |
| Take each gain off the letters | Free space wavers with every checkpoint, so letters that free nothing would creep down |
| Half of the present room, renewed above the room at its beginning | **Chosen.** No number of tenants crosses into the next stage, but for their 2 MiB each |

**A wrong guess.** The first fix said that no letter can be written once the reserve is gone. But "exhausted" only stops consumer groups, and what is kept then is for freeing space, as these letters are.
The queue's own entries were refused too, so it now appends those that retention waits for as a trim is appended. The overdraft was also charged for letters that the quota then refused.

**Left.** Retention still waits if the letters take more than it frees, as when every job dies or many groups each write their own; if one letter is larger than that share; or if the dead-letter topic is missing. Nothing can be freed then without
giving up a letter, which DeleteRecords does. Until an upgrade is finalised, only scarce disks have the larger overdraft.

**Tests.** `DyingMessagesTest.letterPassesFullDisks…` and `letterPassesASuspension…`, `retentionFreesDisksWhoseReserveIsGone…`, `DiskOverdraftTest`, and `LettersOnFullDisksTest` on real nodes.

## Letters that freed nothing

`LettersOnFullDisksTest` then failed once in CI, and in two runs of three on starved cores: 609 letters had been written, and retention still stood at the 95th.

**Cause.** After a failure, every other try begins further on, so that a message which can't be copied holds up no other. It stays further on for as long as it succeeds. When retention fell due during such a try, the later letters
took the whole overdraft, while the first still held retention back. That is probably also why the first patch made room in only two runs of three.

**Fix.** Only a try that begins with the queue's first dying message may overdraw. `DyingMessagesTest.lettersPassAnObstacleOnlyInTheirOrder` fails without it.

## The rules in 0.4.0

Dying messages hold up no deliveries, but retention stops at the first of them. Once it waits for a letter, that letter may take its tenant up to twice its `stored-bytes`, so that retention can make room again.
Such a letter also passes a suspension. On full disks, a tenant's letters may take about a third of [the room that is left](../../../docs/internals/storage.md#a-filling-disk), and go on whenever retention has freed more than they took.
To give up on letters, unset the group's dead-letter topic, or delete their messages with DeleteRecords.

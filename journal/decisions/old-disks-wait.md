# Two old disks wait for the third replica
<!-- index: Recovery -->

The 5 s, and the argument at the end, gave way to [a wait for every member](an-outage-waits-for-every-member.md).

**How it showed.** All three replicas were down, and two came back from snapshots, or one from a snapshot and one empty. The
journal went on at once and reused offsets, even if the complete replica started a second later. That replica then halted the
journal, but a partition that had moved out meanwhile went on, with 114 acknowledged writes gone.

**Cause.** Two disks with the right ids counted as proof, and nothing outside the three disks knew how far the journal had got.

**Fix.**

- A leader reports its committed position at its first commit, and once a second while it rises. The controller records the
  reports within 2 s, or with a failover's commit, as the row's `Floor`. No log below the floor is elected.
- An election raises the floor to what any replica has committed, so the losers can't elect each other if the winner stops.
- An absent member gets 5 s from when the others started, however long the outage was.
- The row names the replicas that an election didn't hear, and where the chosen log ended. No partition moves out until they are in sync again,
  or replaced. At first a replaced one was forgotten, and dropped the only copy when it returned. It now stays in the row, and sets its replica aside
  if its log is longer (`OldDisksTest.soIsAReplicaThatWasReplaced…`). After a power cut under load it often is, by entries that nobody was told of, and
  the operator then has files to delete.
- A returning replica proves the loss only if it knows its last entries to be committed, and after a crash it doesn't. Its new leader then overwrote the only
  copy. It now sets those batches aside first (`whatTheThirdMemberDoesNotKnow…`). That too leaves small files after an ordinary outage under load, if a node is over 5 s late.
  At first those waited for free space, which kept a full node out of its journals, and so from the trims that would have freed it. They now may use
  the reserve (`aFullDiskDoesNotKeepItOut…`).
- A replica outside the set that answers with a longer log is elected, since it has all that the members have (`aLongerLogOutsideTheSet…`). A schedule showed that it
  must have flushed them too, so a report now says whether it has. Otherwise it sets its last batches aside.

**Tests.** `OldDisksTest`. The simulator checks at each commit that the floor is an entry that was committed.

**Cost.** While anything is written, one metadata commit every 2 s, of about 25 bytes for each journal that has advanced. An
idle cluster makes none. A cold start with a node down takes 5 s longer, and that node's journals give up no partition, however
hot, until it is back or replaced. Controllers that are restored from a backup are now noticed even if only messages were written
since. The row has two new fields, and there is a new kind of change and of request.

**What remains, and why.** Take two histories. In one, the power goes just after message 1. In the other, A's and B's disks are copied
at that moment, message 2 is acknowledged, the power goes before the next report, and the copies are put back. C stays down in both.
A, B and the controllers then hold the same bytes in both, so they must act alike. Going on loses message 2 in the second, and waiting
breaks the cold start with one node down in the first. Waiting for every member was tried, and fails eight tests of that promise.
The only other way is to record every write on a fourth machine before it is acknowledged, which is a fourth replica, and
moves the same argument to three copies. So copies from the last 3 s can still lose what followed them, until C returns and halts the
journal. `OldDisksTest.twoCopiesFromTheLastSeconds…` shows it, and is expected to fail.

`theSameBytesAfterAPowerCutMustGoOn` is the first history.

The same argument covers two more cases, each with a test that is expected to fail:

- **Older copies that no controller has heard past.** Let the power go on every other machine when the copies are made, and on the three replicas an hour later. That leaves
  the same bytes as one power cut of everything. Only refusing writes without a controller would bound the 3 s, and healthy journals are promised to go on. It also rules out
  the fourth machine.
- **One copy beside an empty disk, with C out of sync and away.** That leaves the same bytes as a crash of A and the loss of B's disk, which is one bad disk, after which
  nodes are promised to become ready by themselves (`OutageTest.oneIntactDiskDoesNotWaitLong…`).

It assumes that a copy can't be told from its original. [Most can](../bugs/recovery/copies-of-disks-go-unnoticed.md), but not a volume that is rolled back in place. It says only that the journal has to go on, and nothing that excuses
destroying what C has.

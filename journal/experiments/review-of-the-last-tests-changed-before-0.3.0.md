# A review of the last tests changed before 0.3.0
<!-- index: Reviews and checks | which checks became weaker in the last 151 commits of the release -->

A model that wrote none of the changes read each removed or changed line of the existing tests, checkers and simulator, from `64a69457`, where [the last review](review-of-tests-changed-since-9ae158a8.md) ended, to `bd9d7c62`.
Verdicts are by reading, unless a run is named. It compared the two ends, so it doesn't cover a test that was both added and changed between them.

No fault campaign's limits, faults, rates or seed changed, and no test file was deleted. No test that passed is now expected to fail.

## Weaker than they need be

| Check | Change | Verdict |
|---|---|---|
| `QueuesTest.stuckMessageHoldsUpNone…` (`ceb05a91`) | Its 10,000 jobs go as one batch, so the partition doesn't turn hot and move | **It hid a bug:** a move frees a locked job. The old workload must return with the fix |
| `OldDisksTest.threeDisksThatShowToBeCopies…` and `CopiedFoldersTest` (`61db33f3`, `2f261624`) | They demanded that three copied folders wait. Now two must wait, and three must go on | **A safety rule went with its tests.** No test rolls three known copies back past an acknowledged write, not even one that is expected to fail. Nor do real nodes still start on copies from a clean stop, or on two copies beside an original |
| `CleaningHistory` (`02347a7b`) | A removed message's successor may lie beyond the copy's end | Needed, but far too wide. See [below](#how-to-tighten-cleaninghistory) |
| `SlowDisksTest.writesResumeWithinTenSeconds…`, which is expected to fail (`7bdbb320`) | Flushes take 2 s, not 1.1 s | It now fails reliably, but would go on failing after a fix that meets 10 s at 1.1 s. Better: keep 1.1 s, and first make the controller's node lead one of the partitions. The case with 20 s is unchanged |

## Weaker, for a sound reason

| Check | Change | Reason |
|---|---|---|
| `RestPhase`, which was `Schedule.fallSilent` (`56c8ae0b`) | It excuses a cleaning that gets further, and empty pieces dropped within 3 s of a move home. Its time limit starts again at each such cleaning | A log at rest is finite, and a pass that gets no further isn't excused. The 30 s for each `ListGroups` are gone |
| `CompactionWorkload` (`81706fdc`) | At version 1, an added partition that may await a group needn't be cleaned | That version can't reserve a queue. The 20 further minutes for an added partition are gone |
| `AfterLossWatch` (`09f13808`) | A message may be missing if it was due before it was acknowledged | Only below the partition's start, and by the rule for acknowledged ones |
| `BucketWatch.isSpoiled` (`a09ceabe`) | An object whose bytes have come back is no longer spoilt | A late upload can restore it. The bytes must be equal |
| `RestorePlanTest`, one case | At version 1 a second topic is named as possibly incomplete | Exactly one line, with its text. At version 2 there is none |
| `QueuesTest.stuckMessageHoldsUpNone…` (`4dd1f494`) | A spare job is left out of the comparison | The stuck worker's surplus fetch may take it. All others must still come once |
| `LostRoutesTest`, `RestartedPartitionTest`, `ForgottenJournalInHistoryTest` | The forgotten journal's nodes are away, or silent about it | It now comes back otherwise. The old assertions stay, and `LostRoutesTest` checks that return |
| `LastDeliveryTest` | The case that is expected to fail is now a crash | A worker that closes has a case of its own, which passes |

## Replaced, and as strict

| Test | Now |
|---|---|
| `ReadErrorsDuringALossTest.holesThatMayHaveHeldAnAbort…`, both deleted | `DamagedMarkersTest` demands the intact messages, and `DamagedMarkersBeforeFinalisingTest` the old trim |
| `ShareRequestsTest.partitionThatWasAddedBeforeAReset…` | It passes again, but finalises first, so version 1 keeps the flaw |
| `CompactedQueueTest.addedPartitionIsSparedForAGroup…` | It passes, and starts its group as the coordinator does. Version 1 has a case that is expected to fail |
| `OffsetJumpTest` | Its limit is 127 ids. The old number of losses must now succeed |
| `RetryAfterARestoreTest` | Its case passes, and the retry must now be confirmed |
| `S3BucketTest`, `LogSearchTest`, `QuotaTest`, `CompactedTopicsTest`, `OldCommitsTest`, the fixtures, three planted bugs | They follow new signatures or moved code, with the same assertions |
| `formats.txt` and its parts, `StableCodesTest` | Fields are added only at the ends, and no number changed |

## How to tighten `CleaningHistory`

A pass on scarce disks [may end early](../bugs/storage/a-table-on-scarce-disks-was-never-cleaned.md), and remove messages whose successors lie beyond its end. The check allows that more widely than the product does it:

| It accepts a later successor | It should accept it only |
|---|---|
| For good, once any node has ever been short of space | If one has been short since the partition's last swap, allowing 10 s for the news of room |
| Up to the stable offset at the swap | Up to the stable offset when the copy was opened, since the keys were read before that |
| If 512 KiB were ever written since the start offset | If 512 KiB are left from earlier cleanings and writes |
| In any journal | With backups, if no piece in another journal ends after the copy. That is the bug that `64c03bbc` fixed, and only one scenario looks for it |

These changes have [since been made](../bugs/storage/an-early-pass-relied-on-another-journal.md), but for the least size, which went with its cause. With all four, both scenarios of scarce disks that should pass do. So do the schedules from 10,000,001 to 10,000,040, though they may never end a pass early.

## Runs against the release

Each used three real nodes on three shared cores. None lost data or answered wrongly.

| What the last commits changed | Run |
|---|---|
| Where a share group starts | 21 orders of added partitions, resets, deleted groups and offsets, a recreated topic and compaction, with Java's share consumer. Each delivered just what a model expected |
| A redrive's place | 8,000 letters, with empty, null and 700 KB values and odd headers. The command was killed again and again once it had begun to write, sometimes beside a second one or a killed node. Each was written back once, to its partition |
| Moving a cluster | Three times, one controller missed a topic, another lost its disk, and all got new addresses. No listing lacked the topic before the third returned, and every message was kept |
| Cleaning on scarce disks | Tables of 125 MB on disks of 200 MB, with tombstones and aborted transactions. Every read matched a model. Two of three with 9,000 random keys weren't cleaned in 130 s. Both followed a deleted table, and had their leader stopped once. In the one that was watched, over a dozen passes were given up, from before that stop on. The cause wasn't traced |

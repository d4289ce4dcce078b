# A review of the tests changed since 0.3.0
<!-- index: Reviews and checks | which checks became weaker after the release, and whether the two replaced fault cases are as strict -->

A model that wrote none of the changes read each removed or changed line of the existing tests, checkers and simulator, from `bac07bb9`, which only renamed, to `11b0cfee`, and then [to `b9b73cf7`](#the-later-changes).
Verdicts are by reading, unless a run is named. It compared the two ends, so it doesn't cover a test that was both added and changed between them.

No campaign's limits, rates or seed changed. No test that passed is now expected to fail. Two checks were wider than they needed to be, and have been tightened.

## The two replaced fault cases

Both demanded that journals go on by themselves, which [they no longer may](../decisions/an-outage-waits-for-every-member.md).

**`KILL_ALL_ONE_STAYS_DOWN` is rightly replaced.** The status must name the command, and must still do so 12 s later, with some partition unwritten. So the old timer of 5 s would fail it. The 60 s then run from the command.
Journals without a replica on the absent node also get their 60 s from the command, which is later than before. `PlannedStopTest` demands that exactly those go on unasked, but sets them no limit.

**`POWER_CUT_ALL_AFTER_COPY` is rightly replaced, but checks the wait only briefly.** Its limits are the old ones. Its wait was first checked for 12 s. One run on starved cores then broke `WRITES_RESUME`, by a backlog of 14.9 s, and `06e31771` cut the wait to 2 s.

- The reason given is sound. Linux writes dirty pages back after 30 s by default, and the case exists to cut the power before that. The released case had no wait at all, so 2 s is nearer to it. But no run has shown that 12 s hides a missing flush, and the commit doesn't mention the failed run.
- The cut isn't needed to pass. With 12 s put back, one run of both cases with seed 1 kept every promise on four starved cores. Writes resumed 9.8 s after the first fault's end, and 31.6 s after the second's.
- It catches what 0.3.0 did here, which was to go on as soon as all copies had answered. The timer of 5 s ran only while a member was absent, so it never applied to this case.
- It would miss a new timer on copies. `CopiedFoldersTest`, on real nodes, and `OldDisksTest` each check that wait for 15 s.

## Tightened

| Check | Change | Now |
|---|---|---|
| `QuotaWorkload` (`d04a700f`, after seed 10000124) | Groups may count twice just after the finalisation. So it stopped checking counts in every process that had run before that. This also excused groups that don't count at all, by which a tenant exceeds its quota | Only counting more than once is excused. Seeds 10000100 to 10000180 pass with the workload forced on, and 13 of them finalise in mid-run |
| `OldDisksTest.aFullDiskDoesNotKeepItOut…` | It writes 1,000 messages, not 100, so that the reserve is larger. With 100 the node stays out for as long as its disk is full. That is a [documented limit](../../docs/internals/storage.md#a-filling-disk), which the old test escaped by a race | It also runs with 200; 400 and 2,000 pass too. The old workload is back as a case of its own: once there is room, the node sets its tail aside and is ready |

## Weaker, for a sound reason

| Check | Change | Reason |
|---|---|---|
| `CompactionWorkload` (`5b9834cf`, after seed 77005) | It waits longer for a cleaning if a job is in a bundle | Such a job is unfinished. The cleaning is still demanded |
| `QueueHistory.hasWork` | A queue may be held up until the finalisation | Parking needs cluster version 3, and only that problem has the word. Its checks of locks and drops are stricter |
| `CleaningHistory` | A pass of under 512 KiB may end early too | Only if a disk has been short since the last swap. The successor must now have been stable when the copy opened, and lie in the same journal. Stricter on the whole |
| `RetryAfterARestoreTest` | A retry that the backup lacks is refused, where it was stored | The broker can't tell it from one that is stored. The test demands the refusal, and that nothing is stored |
| `DamagedMarkersTest` | The case that was expected to fail wanted a commit to be read. Now it must be named and set aside | No node can show that commit. It doesn't check which range is named |
| `RestorePlanTest`, `ReleasedBackupsTest` | Backups of 0.2.0 need `--accept-missing`, and get no stated time. Those in the simulator are now rewritten from today's | The changelog says so. Their contents must still be whole, also those that the real release wrote |
| `UsageLedgerTest` | A deleted payer goes after a new entry and two hours of use, not after one jump of the clock | The old case was expected to fail. The new ones also demand that totals stay while anything is stored |
| `WritesInDebtTest` | Three cases greet as Java 3.7.2. Two of them are still expected to fail | Today's Java has a stricter case, with the real client. The older one is a known issue |
| `spread.js` | It counts distinct partitions, so it doesn't see repeats | Repeating is the documented cure. A failed `send` no longer passes |
| `FolderOriginTest` | A log that is put back within its folder is no longer known for a copy | That guess misfired on a clock that was set back. Such a disk now counts as rolled back in place, and the journal hears every member |
| `PassingReadErrorTest` | A node that can't read its log's end after an outage of all needs `quire node lost` | It follows from the wait, and is a real cost |
| `START_BESIDE_BAD_FRAMING` | A new listed difference | It is narrow: one field, one error, two kinds of request. It came from comparing the fields beside an error, which were ignored |
| `LostRoutesTest.aLogThatAnEarlierLoss…` | The first loss isn't told how many journals there were | It would wait otherwise, which other cases check |

## Deleted

With cluster version 1 went `RestoreCommandTest`, `DamagedMarkersBeforeFinalisingTest`, six cases of `CompactedQueueTest`, and one each of `DamagedShardTest`, `ForwardedWriteTest`, `OldCommitsTest` and `ForgottenJournalsTest`.
Each needed a running cluster at that version, and no branch on `allows(2)` is left. What such a cluster leaves behind is still tested: groups that never enrolled, logins without roles, and backups.

`LostRoutesTest`'s three forks are in `ForkedPartitionsTest`, with either side kept. One case of `S3BucketTest` gave way to stricter ones.

## As strict, or stricter

The stories that keep a member down first check the wait, but for one in `RestorePlanTest`, which is about something else. `QueuesTest.stuckMessage…` has its first workload back.
`BucketWatch` also searches hidden versions. `CopiedFoldersTest`, `UnheardRevocationTest`, `ClusterHoldingsTest`, `KafkajsRetryTest` and `AccessWorkload` demand more than before.

## The later changes

| Check | Change | Verdict |
|---|---|---|
| `QueueHistory` (`8c27a723`, after seed 77024) | A parked job may come during what would be its back-off | Sound: only after a release of its last delivery, and once its queue has been redriven |
| `Invariants` (`34158626`) | After lost metadata any journal may have extra replicas, not only an unverified one | Wider than one repair, since it holds for the rest of the run. `Inspector` now demands exactly three of a settled cluster |
| `CleaningHistory` (`b701cd1b`) | It follows swaps that keep part of the last copy | A removal now needs a successor in the same journal on every pass. The table is compared without what earlier swaps removed, which they answered for |
| `CompactionTest.aTableOnScarceDisks…` | No longer expected to fail. It has 60 s, not 20 | It demands the cleaned table, not just one pass. A moved table has a new case that is expected to fail |
| `NodeHealthTest.disksThatAllSlowDownAlike…` | Seeds 1, 2, 4, 5 and 6 | Stricter. Seed 3 passes too |
| `UpgradeTest`, for `0.3.0-killed` | It waits to be asked, and gives `quire node trust-copies` | Right: unpacking makes copies from a crash |
| `RateSearchTest` | Its holds fail above the same rate as its probes | Holds may now climb. The bounds are the same |

## A record of all features under faults

The same model ran four campaigns on real nodes, at `18a57f55`, `186df03f` and `ee6f3425`, with TLS, logins, a bucket, transactions, compaction, queues and moves. The clients were Java's, librdkafka and kafka-python.
They had 61 faults, 1,199 moves, 259,141 acknowledged writes and 1.6 million messages read. No message was lost, and no answer was wrong. The cores were starved, so waits weren't judged.

Jobs of up to 5 s, under locks of 20 s, were given out 3,021 times. None came again within 12 s, but for 31 around a failure of its leader or a fault of the network. On 0.3.0 that check flagged 7 jobs in 40 s, with only moves and maintenance.

In one campaign a node exited with 129. That was the harness, which sent SIGHUP to a paused process. It did the same to a paused `sleep`.

# A review of the tests and formats that changed since 9ae158a8
<!-- index: Reviews and checks | which checks became weaker, and what 0.2.0 could misread -->

A model that wrote none of the changes read each changed line of the existing tests, checkers, fault campaigns and simulator, up to `64a69457`. Verdicts are by reading, unless a run is named.

No existing fault campaign's limits, faults, rates or seed changed. The simulator's new workloads apply only from seed 10,000,001 on.

## Still weaker, to fit the product

| Check | Change | Verdict |
|---|---|---|
| `Schedule.fallSilent` | Each `ListGroups` excuses 30 s of traffic | An added partition's cleaner asks after queues while the cluster is at rest. It now backs off, and a first silence must again come within 60 s |
| `CompactionWorkload` | An added partition gets 20 more minutes if the first has a queue. The check ends if it moves to a journal with an accepted loss meanwhile | The price of that wait and its back-off. It had none, or ten with jobs of its own |
| `ShareRequestsTest.partitionThatWasAddedBeforeAReset…` | It passed, and is now expected to fail | A regression: that partition starts at its beginning, whatever the setting. [The alternative skipped jobs](../bugs/queues/partition-added-after-a-reset-lost-jobs.md) |
| `ForwardedWriteTest` | It finalises first | Until then, writes with `acks=0` aren't forwarded, as in 0.2.0 |

## Weaker, and restored

| Check | What it had lost |
|---|---|
| `QueueWorkload.backlog` | It unset a dead-letter topic that couldn't be written, which hid any traffic of retention behind it |
| `PartitionHistory.checkRead`, `PieceHistory` | They allowed a gap between a cleaning's copies, though a marker now fills it. The old forms raised no alarm in 30 schedules with large messages and all features |
| Two planted bugs of compaction | Their patches no longer applied |

## Weaker, for a sound reason

| Check | Change | Reason |
|---|---|---|
| `Schedule.fallSilent` | It excuses the turn of an hour, and the backup that follows that or a move home | Each is one event, with a bound known beforehand |
| `Inspector.backlog` | Retention may wait at a dying message | It now must. `QueueHistory` still demands the letter |
| `CompactionWorkload` | At version 1, cleaning need only reach the first job | No earlier schedule ran at that version |
| `BackupCopiesTest.theFirstCopyOfATopic…` | The restore may name the change of policy | Nothing else may be named, and the same messages must be there |
| `QueueTest.byDefaultAMessageThatKeepsFailing…` | Three messages may come in any order | Turns now go by due times, which are jittered. Each must still come once a round, and alone |
| `ObjectUpkeepTest`, two cases | The fault begins after the prefix is claimed | Any sooner, there is no upload to spoil |

## Replaced, and as strict

| Test | Now |
|---|---|
| Four tests of damage in an only copy, and `LossPreviewTest` | They asserted the old trim, and now that just the damaged messages go. `holesThatMayHaveHeldAnAbort…` keeps the trim's assertions |
| `TransactionalOffsetsTest.expiryOfTheStoredOffset…` | It waited for the bug. `GroupTimeTest` has its steps and its last assertion |
| `QueueTest.lastDeliveryIsKeptFromAFirstFetch…` | That rule is gone. `LastDeliveryTest` has nine cases for its successor |
| `WithheldStoreTest.aNodeWhoseReadErrorPasses…`, which was expected to fail | `ReadErrorAtStartTest`, on real nodes |
| `EmptyControllersTest` and `RestorePlanTest`, one each that was expected to fail | They asked for a refusal. They now ask that the live side keeps its topics, and that a restore has all before its stated time |
| `RewrittenRetryTest` and `ProduceTest`, one each that was expected to fail | One finalises first, so version 1 keeps the flaw. The other asks for its id as Sarama does |
| `TransactionalProducer`, `SharePartitionComparisonTest`, `QueueCheck`, `FaultTest`, the recorder | They follow new signatures, or gain options that are off in the old runs |

`TestCluster`, the test runner and each schedule now also fail on an exception in a callback. [Other checks](review-of-loosened-checks.md) became stricter too.

## Formats

No cluster with nodes of 0.2.0 was run for this review.

| Change | Verdict |
|---|---|
| A rebuilt map of the bucket could have gaps at version 1 | **A break, now fixed.** A leader on 0.2.0 doesn't look for gaps, and would have swept objects that were only unlisted. Gaps now need version 2, though no test covers that check |
| Entries 106 and 163, bundles, `renewedFrom`, `isCopy`, the new vitals, messages 90, 212 to 216 and 236, `isOverdue`, the catalog's skips, the mark `finalised` | Each is unused or empty until version 2. No existing entry does anything else |
| Placeholders for damage, and fillers in cleaned copies | They are markers that span offsets, which 0.2.0 writes and skips too |
| Greetings, checkpoints' frames, patterns' variants, the files `origin` and `origin.mark` | 0.2.0 reads or ignores them. It refuses only a folder that has those files and neither a store nor a voter |
| Forwarded writes are question 5, not 4 | 0.2.0 knows neither |

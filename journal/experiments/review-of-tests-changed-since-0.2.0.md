# A review of the tests that changed since 0.2.0
<!-- index: Reviews and checks | which checks became weaker, which were restored, and which only look changed -->

A model that wrote none of the changes read each line changed or removed since `4ecd9dfd` in the tests, the checkers, the simulator, the scripts that check releases and the planted bugs.
Where a reason was in doubt, it ran the old form against the new code. It read up to `b02662a3`.

No fault campaign's limits, timing, workload or seed changed, and no test was disabled.

## Weaker, and restored

| Check | What it had lost | Now |
|---|---|---|
| `bin/acceptance mirror-maker` | It compared the number of messages and each partition's last, where it had compared all | It compares all again, and passes |
| `bin/rolling-upgrade` | It began at the real 0.2.0, which is better. But nothing checked any more that a new kind of entry waits for the finalisation, and is then applied everywhere | `NEXT=1` checks both. Both held in one run, which then failed the limit of 400 ms with a stall of 1,008 ms. The machine's load was over 100, so it needs a run on a quiet one |

## Weaker, and the old form fails

| Check | Change | Verdict |
|---|---|---|
| `CompactionTest.aPartitionThatKeepsMoving…` | It sets `segment.ms=2000`. With defaults, a move is now refused | A changed workload. It is [the price of sparing new messages](../bugs/storage/a-crowded-partition-spares-nothing.md), and a real loss for a partition that moves 63 times in 15 minutes |
| `TransactionTest.aLateCopyOfAnOlderClientsCommit…` | It is no longer expected to fail, but its copy now comes on an older connection. On the same one it is still granted | Sound, since TCP keeps a connection's order. A coordinator that moved away and back now has a test of its own, which is expected to fail |
| `BackupTest.take` | Its claim may wait. One that doesn't wait gets nothing from a restored queue | The price of keeping jobs in the bucket from holding up local ones. The same jobs must come |

## Weaker, for a sound reason

These were judged by reading.

| Check | Change | Reason |
|---|---|---|
| `CompactionWorkload` | It waits ten more minutes where a queue has unfinished jobs | Cleaning now spares those. But a cleaner that stopped at the first such job would pass, so only `CompactedQueueTest` shows cleaning around them |
| `CompactionTest.aTenantsCap…` | Reversed | The cap no longer applies to `compact` alone. It is still checked for `compact,delete` |
| `EvictionOnSmallDisksTest.inAnOutage…` | 200 to 699 writes succeed, not 500 to 999 | Nothing unchecked is evicted. The difference is exactly the 300 that stay |
| `LeaderQueries.latestOffset` | A start that is ahead counts only where the piece is served | No client is told the other. Confirmed answers are judged as before |
| `QueuesTest.stuckMessageHoldsUp…` | The stuck worker renews before the other jobs are sent | Its client's further fetch could rightly take some of them. The assertions are the same |
| `ListedDifference.DENIALS_OF_NO_TOPIC` | One more difference from Kafka is allowed, and ends its sequence | Such a denial denied nothing. The match is narrow |
| `TransactionTest.aBatchOfAnAbortedTransaction…` | Its sender is an ordinary client, not kafkajs | kafkajs must be able to repeat an aborted transaction. So its late copy of such a batch is now taken too |
| `ReadLimitsTest` | Deleted with its class | The console now shows such batches. `ConsoleLimitsTest` and `TenantConsoleTest` cover them |

## A gap that no line shows

Random schedules start at the newest cluster version, so none runs at version 1 any more, where every upgraded cluster stays until it is finalised.
Seeds 1 to 200 were run once from version 1. Only 95 and 194 failed, each with a partition that was never cleaned. That fits cleaning's stop at an unfinished job until the finalisation, but wasn't traced.

## As strict, or stricter

| Check | Verdict |
|---|---|
| `BackupWorkload` | Stricter. It excuses fewer topics and compares listings. Accepting a restore's warnings excuses no topic |
| `QuotaTest.aConnectionTooMany…` | Stricter. The close comes after the login, and the count and the next connection are checked too |
| `FragileWriterTest` | The old form fails only because followers now report its writer. Each path has a case |
| `AbortScanTest`, `FairWorkersTest` | The set-ups differ and the assertions don't. The second also passed once in its old form |
| `ObjectFormatTest`, `S3BucketTest` | The sample has gone, and `ReadBackTest` checks what replaced it |
| `StandardAuthorizerAgreementTest` | The same ACLs, seeds and assertions |
| `TenantConsoleTest`, `UpgradeTest`, `FragileTenantsTest`, `FetchTest` | They follow fixes, gain cases, or are no longer expected to fail |
| `SimulatedNetwork`, `SimulatedBucket`, `BucketLink`, `NodeProcess` | New faults, all off by default |
| The records of formats, and `StableCodesTest` | Only added kinds, codes and trailing fields |
| `FewDescriptorsTest` | A login counts only if a request after it is answered |
| All the rest | Signatures, and helpers that moved |

Two tests were added and then removed. `ConfirmedDeletionTest`'s repeated deletion became a case of `AdminTest`. `SaturationTest`'s pause of the controller has no successor, so that fix is untested.

## Planted bugs

Nine patches were remade for code that had moved. `bin/plant-bugs` caught eight, and the 3,000 schedules passed without a bug.
It missed `evict-unchecked-with-room-to-spare`. Its author replaced that with `evict-past-a-refused-object`, which was then planted and caught.
No planted bug now removes `BucketService.confirmUsable`. The five wholly new patches weren't run in this review.

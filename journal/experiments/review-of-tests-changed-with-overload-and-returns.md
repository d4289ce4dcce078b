# A review of the tests that changed with overload and returns
<!-- index: Reviews and checks | 757674b8 to 814cf475, by somebody who wrote none of them: two cases of the window lost their cold start, and a recorder's limit grew more than it had to -->

By reading only; nothing was run. Figures marked *derived* follow from a test's model. Later commits aren't covered.
Of edits to tests that were new in that range, I read those that looked like repairs, and not all.

## Looser, without a reason that holds

| test | change | why |
|---|---|---|
| `InFlightWindowTest.keepsTheQueueOfAFlood…`, `aStallIsNotTakenForTheNorm` | Each now begins with one calm commit of 2 ms | A changed workload, which the journal doesn't mention. The aim is 25 ms and twice the fastest commit. Without that commit the model's fastest takes 44 ms, so the queue may reach 113 ms (*derived*), where the old test demanded 20. A real flood's first batch does meet an empty window. But a node that starts while others flood its followers' disks sees no calm commit. Keep the cold cases with the bound that they meet, and record the cost |
| An independent recorder's read of a topic that was made again | Its limit went from 40 s to 180 s, after a failure | The check was wrong: the read began 0.5 s before a power cut of all nodes, in which a write waited 63 s. But the new limit is **not as strict**. It also excuses a read that sticks for three minutes with no fault, and the only run since lasted 110 s, so it could not fire. Count 40 s from the fault's end instead. Wrong offsets and old messages are flagged as before |

## Looser, with a reason that holds

| test | change | why |
|---|---|---|
| `InFlightWindowTest`, `WindowSizeTest` (was `HotWindowSizeTest`) | A flood on a slow disk: <20 ms → <50 ms, over ten minutes and not one. Three cases: <1 MiB → <1.75 MB | **The product is weaker, on purpose:** a fixed aim replaced the learnt one, and [the cost is recorded](../decisions/holding-hot-tenants-back.md). That entry also says that the window's gain hasn't been shown |
| `InFlightWindowTest.busyTenantsThatAreNotWhat…` (new in the range) | Ticks of 400 with the usual room: 240-300 → 350-390 | Follows a fix that six machines called for, and the band is narrower. The price: after a second of closing in vain, quiet tenants go 30 s without the window's help |
| `HandoverThrottleTest` | A node that is behind and not copying gets a journal after 5 s, not 60. One that copies gets none ever, not after an hour | [The design](../decisions/a-gentle-return.md). The shorter wait broke `LargeStartTest`, and the product was fixed, not that test. Nothing now bounds how long a node that copies for ever leads nothing |
| `FullNodesTest.twoFullNodesRefuseNotEven…` | A write that gets `NOT_LEADER` is sent once more | The test was wrong: the write moves its partition, and its author saw 18 of 41 seeds fail before the range too. The leader must really have changed, and any other answer still fails |
| `SqsInBucketTest.receive` (new in the range) | Waits 10 s and two ticks, not 10 s | The wait equalled the documented hold, after which the refusal comes at the next tick. Same assertions and seed |
| `TenantSharesTest.readsOfACrowdOfQueues…` (new in the range) | Only the first worker must get a record; the others may get an empty reply, but no error | It had a hidden limit of one second of real time, after which a worker in line is sent away. This review proposed the change, so it isn't an independent check of it. The case no longer shows that those in line are served |
| `SimulatedCluster.awaitNone` | After half its time, it looks every 125 ms, not 200 | The same limit and question, with 90 more looks, of which one need succeed. No lasting complaint can pass, and schedules that settle in the first half are untouched. A timer of 25 ms would still be in step |
| `WatchedStore`, `CachedBodiesTest.append` | A body is destroyed, or its buffer wiped, after its flush and not before | The flusher now needs it until then. Five new cases and a planted bug cover that time. Bodies that `StoredReplica.entry` makes for committed entries aren't destroyed; by reading, only links use their bytes |
| `ReplyQueueWatchTest` | Its connections now hold undelivered bytes | The watch is narrower by design. The cases that expect no queue got the bytes too, so they still test their own reasons |
| `LoopChooserTest` | Deleted; `ThreadPlanTest` has the crowded case | The launcher's share of cores decides now. Nodes no longer notice by themselves that they share a host |
| `ThreadPlanTest` | A node with four cores has a `LoadPace`, where it never rested | The design. `LoadPaceTest` covers when it rests |
| The same recorder's idempotent librdkafka producer | `message.timeout.ms` 300 s → none, after a failure | The client stored the duplicates under epochs 3, 14 and 29, each from sequence 0, which no node can detect. It is now a known issue. But the stall of 300 s wasn't traced, and the default is no longer recorded. Excusing only duplicates across epochs would have kept it |

## As strict

| test | change |
|---|---|
| `PeerLinksTest` | The fixture closes its connections before its loops, as a node does, and sends no farewell. Same assertions. The cause is inferred, and wasn't repeated |
| `TieringAtScaleTest.aJournalThatCannotCommit…` | Holds the samples' slot, since its object is only pretended. Same times and assertions |
| `LocalClusterTest.upChangesNoSetting…` | Makes a topic first, so that the restart must give up. Same assertions. The one failure's cause is inferred |
| `PacedLoopTest.afterABusyTurn…` | A finite backlog, since a loop no longer rests in front of one. Same assertion, and a new case for the backlog |
| `SlowNodeTest` | Stricter: <25 moves → <5, which closes [the last review's](review-of-tests-changed-with-the-new-data-path.md) open limit |
| `PeakFaultsTest`, `ModelTraffic` | Sixteen more seeds. The first sixteen keep their workload, and now report holding back, as nodes do |
| `InFlightWindowTest.quietTenantsDoNotReserve…` | Opens the window first, and now also asserts its size |
| `BufferPoolTest`, `SchedulerHintsTest`, `SqsInFlightTest`, `ServiceUnitTest`, `FaultTest` | The same cases, with more asserted |
| `MapRebuildTest`, `TenantSharesTest`, `TenantConsoleTest`, `ScriptedQueues`, `TestAuthority` | Set-up moved to helpers |
| `ConsoleTest`, `ConsoleFiguresTest`, `HttpTest`, `StableCodesTest`, `CommandReference`, the formats' records | New names, a new default, a new code and field, a shorter page |
| About ten others | Signatures and fixtures only |

## New tests

- `SqsInFlightTest.aQueueThatHasMovedAwayAndBack…` is expected to fail, and has its known issue.
- `MachineLoss` picks its victim before it waits for the controllers to spread, and doesn't check that the victim is still the active one.

# A review of the tests changed with load control
<!-- index: Reviews and checks | a deleted test restored with its rule, a simulated stop that no longer restarted, and entries that were sent fifteen times -->

A model that wrote none of the changes read every removed line of the tests, the simulator and the benchmarks' rig from `97e430e6`, where [the last review](review-of-tests-changed-since-0.4.0.md) ended, to `d54e74de`.
Verdicts are by reading, unless a figure is given. No real node was run. No limit, rate or seed of a campaign on real nodes changed, and no test was disabled.

## Restored

| Check | What it had lost | Now |
|---|---|---|
| `NodeCapacityTest.aPassingFault…` | It was deleted with its rule, but it tests what an operator sees. Restored, it failed: after half a minute of lateness a weak node stayed at 5% for 2,079 s, where it had had 31% | The [rule is back](../decisions/no-sound-node-is-cut.md#what-each-loop-gains), and the test is unchanged |
| The simulator's `CLEAN_STOP` | Two nodes of three now take up to 2 s to stop, but half of all faults end within 1 s. The start that ends this one does nothing to a node that still runs, so the node stayed down, and its return went untested | It starts once it has stopped |

## Looser, with a mechanism or a fix

| Check | What it no longer covers |
|---|---|
| `CatchUpRoundsTest`, deleted | A follower's own pause in copying, which is gone. Senders pace the copies, and `CatchUpQueueTest` is unchanged. A running follower that is too weak to gain has no test |
| `RefusedWriteOrderTest`'s cases of held retries, all newer than 0.4.0 | A batch that Java can't send within 1.5 s no longer keeps its place, since waiting on failed writes. One case is now expected to fail, and that of a pausing batch is gone. Two others demand more: no retry, and the order after a silence |
| `MinoritySplitTest.aLeaderWhoseFollowersFellSilentFirst…` | It came and went with standing down sooner |
| `BrokerAliasesTest.aProducerThatCannotReach…` | It is now expected to fail, with its body unchanged, since the guess that passed it lost messages. That is a known issue, and a new case demands the steady answer |
| `PrefixClaimTest.aNodeWithAnotherPeriod…` | A warning that no release had, and that kept a rolling restart from passing. It still demands that the node uploads |
| `TieringAfterALossTest` | Unchanged since the last review, which has its verdict |

## As strict, or stricter

| Check | Why |
|---|---|
| `SendBudgetTest`, now `PacerTest` | Every case and limit stays, but for one that rose from 0.6 to 0.72. The model's links are the same. The pacer now sends its own probes |
| `HandoverThrottleTest` | Two cases went with their rules, and came back with them. It is as in 0.4.0 |
| `BackgroundBudgetTest` | One case counts ticks of the warning that background work heeds, in place of the metric, against the same 20 s. Another demands the floor in place of the flag |
| `PeakFaultsTest`, `ModelTraffic` | No limit, seed or load changed. The model times a dropped follower at 1 s, as `FollowerLatencyProbe` does. But it does so from the first second of the trouble, and its use of CPU is a formula. `SoundNodesTest` has the real leaders |
| `WindowSizeTest`, `InFlightWindowTest`, `StarvationMeterTest`, `BusyDiskTest` | The old cases have the same inputs and limits |
| `OutOfDescriptorsTest` | The store now outlasts the old shortage of 100 refusals, so a second case has 1,300, at which it still gives up |
| `AbandonedExtentsTest` | The marked case keeps its body, for objects of 0.4.0. Its old name now passes, with ancestry |
| `RefusedWriteOrderTest.javasRetries…` | While it was expected to fail, it briefly accepted a closed connection as that failure. It now passes, with the same offsets |
| `HostileNamesTest` | It demands a longer audit line |
| `InMemoryBroker` | Deleting a topic that is gone succeeds, as in `CatalogEditor.delete`. Unlike that, it also accepts a number that no topic ever had |
| `LayeringTest` | `flow` may use only `model`, where its oldest classes were, and is held to the rules for state machines |
| The benchmarks | What makes a second bad, and a trial sustained, is the same. Only a surge gives its clients threads of their own, so its quiet delays can't be compared with an older build of the generator |

The rest follow new signatures, move code that they share, or add cases.

## A confirmation that overtakes entries

| Question | Answer |
|---|---|
| Can a deposed leader answer a read? | No. The round still begins after the fetch has come, and every member must answer it in this epoch. One that knows of a later epoch answers `Deposed`, whichever lane brought the question |
| Can it commit or truncate anything? | No. It has no entries and names position 0 as committed, and the answer claims only what has matched and is flushed |
| Does it end a follower's copying? | It would, since every log agrees with it. But it goes only while entries stream, and ahead of any `TooFarBehind` on the same lane |
| Do followers of 0.4.0 differ? | No. `JournalFollower` is unchanged since then |
| Does it hide a lost message? | No, but it [multiplied what was sent again](../bugs/reads/fetches-waited-behind-hot-entries.md). The fix is the leader's, so it holds beside 0.4.0 too |

Standing down sooner (`LeadershipCheck`) only added refusals, so it could give no wrong answer. It has since been undone, because a leader that has just been cut off must call itself unavailable.

## What is new on the wire and on disk

| | How it waits for cluster version 4 |
|---|---|
| `Vitals.cpu`, and commits' delays without distance | Both are sent only from then on |
| `TierEntry.Dropping` | It is appended only from then on |
| The dropped pieces in `Tiers` and `Manifest` | They are empty until then, and come last, where 0.4.0 passes over them |
| An object's `Ancestry` | **It doesn't wait.** 0.4.0 finds extents by their positions, and its `ObjectScan` checks only those and the tail, so it passes over the frame. That is by reading |

# A review of the last tests changed before 0.4.0
<!-- index: Reviews and checks | the commits that three earlier reviews left out, and those after them; the known bugs' scripts and a recorded upgrade, run again -->

A model that wrote none of the changes read what lay between and after the [first](review-of-tests-changed-since-0.3.0.md), [second](review-of-tests-changed-with-the-new-data-path.md) and [third](review-of-tests-changed-with-overload-and-returns.md) reviews:
`b9b73cf7` to `95fbbe20`, `c8e3a86f` to `757674b8`, and `814cf475` to `2fa5cc73`. It also read again every removed line of the simulator's and the fault tests' checkers since `bac07bb9`, which only renamed.
The 151 commits before 0.3.0 have [their own review](review-of-the-last-tests-changed-before-0.3.0.md). Verdicts are by reading, unless a run is named.

## Tightened

| Check | What it missed | Now |
|---|---|---|
| `PinnedTopicsTest` | `c453586f` is right: the warning goes when writes stop, so the status that warned is the one to check. But the last assertion, that nothing is pinned after the opt-in, also came after the writes, and so showed little | It checks a status from among the writes. Four runs passed on two shared cores |
| `RestorePlanTest.deletedRecordsAreNotTaken…` | With backups of 0.2.0, it skipped the first warning unread | It demands the one about any topic |
| `bin/rolling-upgrade` | It did go back under load, but with nothing except writes and reads | Groups commit and producers come and go meanwhile |

## Looser, and left so

| Check | Change | Why it stays |
|---|---|---|
| `faults.Campaign.awaitRecovery` | The next fault waits until writers are within 3 s | [One campaign of six failed without the wait](../bugs/tests/a-backlog-counted-as-the-next-stall.md#could-the-wait-go-again). A new kind of fault strikes during a backlog, but not in CI |
| `TenantSharesTest.readsOfACrowdOfQueues…` | A worker in line may get an empty reply | The line gives up after a second of real time, so any demand that it is served would be a race. The first worker is never in line. Six runs passed |
| `AttackProcess`, of `bin/neighbours` | The attacker runs at the lowest priority, since two runs missed | A changed workload, but [its reason was measured](neighbours-on-eighteen-cores.md#two-faults-of-the-harness), and each attack must still send its least amount. Earlier figures had a stronger attacker on busy cores |
| `ListedDifference.START_BESIDE_A_REFUSAL`, `TopicRulesTest` | Every refusal may have a start offset of -1, where Kafka gives one | The product changed, since a deposed leader gave a stale one. Only -1 is excused, and only beside an error |
| `CompactedQueueTest.addedPartitionAsksNoMore…` | Two questions, not one | The second checks a reservation. The number is still exact, over nine minutes |
| `LostRoutesTest`, for a journal that is gone | An empty piece of it may remain, and the operator names the journal as lost | The design. It now also brings the nodes back, and demands that their message is set aside |
| `KafkajsRetryTest.give` | It trusts `quire topic move`, and no longer asks who leads | That command returns only once the new journal serves the partition. The cases are stricter: no failed `send` passes |

## As strict, or new

| Check | Verdict |
|---|---|
| `ForgottenJournalsTest`, `CompactionWorkload`, the rest of `CompactedQueueTest`, `LostRoutesTest` and `RestorePlanTest` | As the first review says. What was deleted needed a running cluster at version 1, or moved to `ForkedPartitionsTest` |
| `InFlightWindowTest.aNodeThatStartsInThatFlood…` | A model with no clock or dice. It restores the cold case, with a bound of 80 ms where the old one had 20 |
| `JobTest` | No race: the file is whole before the command starts |
| `NewTenantTest.jobsInAnAddedPartition…` | No race found, and three runs passed on two shared cores. It needs no browser, but is skipped with its class where there is none |
| `SqsInFlightTest`, `Inspector` | Stricter: a case is no longer expected to fail, and a settled cluster may keep no whole row with a sealed piece |
| `QueueCommandsTest.aGroupWhoseTopicWasMadeAgain…`, `SendBudgetTest`, `FramesTest`, `MovedPartitionInTheBucketTest`, `PasswordTest` | New cases, with no race found. The first, the only one on real nodes, passed three times |
| `ModelCluster`, `LoneLeader`, `QueueStory`, `LauncherTest`, `RedriveTest`, `CommandReference` | New options and helpers, with the old assertions |

## The known bugs' scripts

Independent testers had left 109 scripts, each of which shows one bug of 0.3.0 or earlier on real nodes. On `c453586f`, mostly on starved cores, 102 found nothing. Three of those first had to be given their client's folder.
Nineteen, nearly all about queues, passed again on `2a98bff7`.

| The other seven | Why |
|---|---|
| A change of leader, or a quota, harms producers without idempotence | Known issues that Kafka shares. Run again for their counts, neither lost a message. In a rolling restart kafkajs repeated 96, or stepped back 43 times with overlapping sends. At a quota it stepped back 22 times, and librdkafka with `acks=0` 17; with `retries=0`, 1,623 of 5,000 failed visibly |
| Late requests take effect; librdkafka lowers its commits and shortens its listing; idempotent librdkafka repeats | Known issues that Kafka shares |
| A kill leaves reads unbilled | A known issue of Quire's own |
| A clock that is set back makes disks pass for copies | It expects three of four crashed nodes to go on alone, which [they no longer may](../decisions/an-outage-waits-for-every-member.md). Given `quire node lost`, they go on, and nothing is taken for a copy |

## The upgrade from 0.3.0

All 35 applications of the independent acceptance suite passed on `2a98bff7`. These are all the runs of `bin/rolling-upgrade`, the last three on that commit. Its limit is 400 ms:

| Cores | Added load | Longest stall, ms | Outcome |
|---|---|--:|---|
| Six, shared with other work | Groups, 2 producers a second | 557, 647 | Failed, also for the reason below |
| Eight, shared | Groups, 50 producers a second | 688 | Failed by the stall. All verified |
| Six of its own | The same | 307 | Passed |
| Six of its own | None | 223 | Passed |

The first two also reported producers as stuck, with every message verified in the one whose report was kept. That is a fault of `quire bench`, since fixed: each of its 512 churning threads sleeps until its turn, and `--stop-file` doesn't wake it.
Below six producers a second, some sleep for longer than the 90 s of patience.

An independent recorder also ran across upgrades on four nodes, with a bucket, transactions, compaction, queues, groups, moves, Java and librdkafka. It had no logins and no SQS.

| Build | Steps | Writes; reads; moves | Found |
|---|---|---|---|
| `c453586f`, starved | Forward, back, forward, back, forward, finalised; a kill and an empty disk | 143,913; 1,059,531; 829 | No loss or wrong answer. One SIGTERM of the new build took 10.7 s, at a load average of over 100 |
| `2a98bff7`, eight cores | Forward, back, forward, four of those restarts by a kill; finalised; a kill, an empty disk, a kill of all | 130,589; 1,194,687; 1,145 | Nothing. No restart delayed the idempotent writer by over 504 ms |

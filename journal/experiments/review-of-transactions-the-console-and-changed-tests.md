# A review of transactions, the console, and changed tests
<!-- index: Reviews and checks | Compaction could never finish behind slow searches for aborts; one difference from Kafka; four weaker tests -->

A model that wrote none of this code read the changes since d318baf1, for losses and wrong answers under two faults at most, and for leaks between tenants.
It ran simulator stories and unit tests. What is listed as sound was read, and not run, unless a test is named.

## Found and fixed

| Defect | Cause | Fix | Test in `TransactionTest` |
|---|---|---|---|
| A compacted partition with long unlisted aborts was never cleaned | A search for markers fails after a second, and the next search of that range goes on with its scan. A pass searches each range twice, and starts over at any failure, so its first half used up the scan that its second half had paid for | A pass waits for its searches (`Aborts.Patience`) | `compactionGetsPastAborts…`: 60 values of one key after 200 s, and now 1 |
| A producer could write a plain batch inside its open transaction | Only transactional batches were checked | It is refused | `aProducerMayWriteOutside…` |

The first idea for compaction was to repeat the search. A scan is offered for reuse only once its read has returned, so a repeat at once starts another.
While the bucket hangs, those would pile up, and the pass would never hear that a read had failed.

## Open questions, now tested

| Question | Answer | Test in `TransactionTest` |
|---|---|---|
| Do markers pass full disks, a quota and a suspension? | Yes | `markersAreWrittenThoughEveryDiskIsFull`, `aTenantOverItsQuota…`, `aSuspendedTenantsTransactions…` |
| Can a slow scan stop a consumer for ever? | No. Its next fetch goes on with the furthest scan, which is kept for a minute | `aConsumerGetsPastAborts…` |
| Does a late EndTxn end the next transaction? | Only in the older protocol, as the known issues say | `aLateCopyOf…`, of which one is expected to fail |

## Suspected, and sound

| Suspicion | Why it holds |
|---|---|
| The fence in memory is lost in a move or a failover | A question belongs to one leadership and one route, and a later question meets the decision |
| A stable OffsetFetch sees the old offset while a commit is being written | The library answers such a fetch behind its writes |
| The marker that ends a cleaned copy fails every search for aborts | A search begins at the first batch with a transaction's messages, and copies have none |
| A shard is opened as empty during a restore, and its compaction drops the restored offsets | No leadership is offered until the restore has ended, in a new epoch |
| `ShardLoader` drops the offsets of a topic that its catalog hasn't heard of yet | A leader's catalog has its own election, and so all that earlier leaders knew. Forgotten topics' offsets were dropped before too |
| A crash leaves a half-made pair of checkpoint files in use | A file that has only states counts for nothing, and the old pair has every checkpoint until then |
| A new replica of journal 0 lacks idle journals' floors | The commit that adds it repeats them all |
| A console session outlives its login, or gets past ACLs | Each request checks the stored login, and topics, groups and queues are reached through the Kafka port with that login |

## Left as it is

These were read, and not reproduced.

- The console's list of messages reads as `read_uncommitted`, so it shows aborted messages like any others.
- A `read_committed` queue learns that a message was aborted only after lending it. If its leader fails at that step in every allowed delivery, the message becomes a dead letter.
- A disk whose reserve is gone too takes no EndTxn. The transaction is then aborted at its timeout.

## Changed tests

| Test | What it had lost | Now |
|---|---|---|
| `BackupTest` | That no topic can be created during a restore | `noTopicIsCreatedDuringARestore` |
| `CredentialsTest` | That the console's page is refused under a foreign host name | It asks for both the page and the API |
| `LoginTest` | Any check of the made-up salts that differ from ours | They must have the shape of the client's |
| `IsolationTest` | Refusals' throttle times, which it masks since one differed by a millisecond | `QuotaTest.aRefusalOfAnotherTenantsTopic…` runs up a real debt, and sees that a neighbour isn't told of it |

The others are as strict as before. `UsageLedgerTest`'s sizes rose with the ledger's fields, and the ceiling on timestamps excuses only a batch that a cleaning packed across the end.
`SlowNodeTest`'s new case under steady load has no limit on moves, though the old case keeps its own.

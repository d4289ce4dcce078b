# A review of the tests changed since 0.4.0
<!-- index: Reviews and checks | two checks were tightened, three planted bugs remade, and five of Quire's defects filed as its own -->

A model that wrote none of the changes read every removed line of the tests and of the simulator from `deaaa1cf` to `97e430e6`, and what changed in the promises and the known issues. Verdicts are by reading, unless a run is named.
No limit, rate or seed of `FaultTest`, or of any other existing campaign on real nodes, changed.

## Tightened

| Check | What it had lost | Now |
|---|---|---|
| `HeapLimitsTest.aTopicThatTheHeap…` | It now fills a real controller, which is better. But the exact limit of 43,690 topics had become a range of eleven | Exact again. One run passed |
| `KafkajsFaultsTest` | It printed that its consumer had ended, where it had failed. kafkajs does end if a node stops during its login, but two of the three setups have no login | Any end fails, but for a failed login in the third setup. One run of each passed |
| Three planted bugs | `bury-without-a-dead-letter`, `end-an-epoch-in-a-copy` and `move-a-queue-without-its-ranges` no longer applied, so they showed nothing | Remade. They apply, but weren't planted and run |

## Looser, as far as a fix requires

| Check | What it no longer covers |
|---|---|
| `DifferentialTest` asks for metadata as `kafka-python` | That id matters in one place, where it turns the [aliases](../decisions/kafkajs-is-shown-aliases.md) off. Every field is still compared. So Metadata in version 6 from kafkajs and its look-alikes isn't compared with Kafka's, from which it differs on purpose. That is a known issue |
| `KafkajsFaultsTest`, with a login | An alias that is replaced under a login would end the consumer with the excused error. `BrokerAliasesTest.theNodesKeepTheirNames` and `noAliasAtAReplicaGoes…` guard that |
| `ProofTest.theNextLeaderEvicts…` | It now needs a rebuild, since an ordinary eviction reads the object again. The limit on bytes is the same, and `EvictionTest.anObjectWithOneDamagedByte…` is back |
| `Attempt.isCopiedIn`, `hasFingerprint` | A node may stamp a producer id, only on SQS's sends and on what it writes itself. All other bytes must still match |
| `Schedule` | Those that begin at an earlier version now draw 2 or 3, from a stream of their own. No other draw shifts, but version 2 gets half of its schedules. Stories that were about version 2 name it |
| `TieringAfterALossTest.consumersGetPast…` | It is newer than 0.4.0, and is now expected to fail, since its fix lost messages and was undone. Its three cases test the operator's way out, and the wait is a known issue |

## As strict, or stricter

| Check | Why |
|---|---|
| `LeaderQueries.epochEnd` | The old rule demanded the wrong answer, the copy's end. `checkEpochEnd` still forbids any end before the true one, and the new rule forbids one past a later epoch's survivor. Some schedules failed this check on a build in between, and the cause wasn't traced |
| The three tests of hang-ups, in `BrokerAliasesTest` | They demanded the hang-up that harmed other clients. What it was for, that a connection which hasn't written is protected too, is now asserted directly. Every other case of `BrokerRenamingTest` has a successor |
| `SqsCallsTest.messagesInAReply…` | It accepted an empty answer beside a visible message. It now demands the message, as its first delivery, and that the late reply frees nothing. `SqsLostCallsTest` has the old case, for version 3 |
| `RestorePlanTest.deletedRecordsAreNotTaken…` | It waits half a period first, and no assertion changed. Run without the wait, two of four cases fail, only because a needless warning about the topic at its size limit doesn't come. The deletion is still named |
| `CleanupPolicyTest` | Two rows demanded the empty policy, under which a cap emptied the topic. They now demand `compact` and the exact lag |
| `ShareRequestsTest` | Two cases expect `QueueOrder.BEGINNING` in place of 0. It starts at the same offset, and also counts what has expired |
| `BackupWorkload.noteUnsaved` | It excuses fewer topics: one with no policy goes by its tenant's cap alone |
| `PartitionHistory`, `SqsHistory`, `LetterHistory` | An SQS send may no longer be committed twice, or after a final refusal. Dead letters are checked for repeats |
| `SimulatedNetwork`, `TieringWorkload` | More faults: a full link drops messages, and a bit flips after an object's proof. It flips back for a rebuild, which the promise excepts |
| `released-formats.txt` | Its lines equal those of 0.4.0's records of formats, by `diff` |
| `LargestBatchTest`, `UpgradeTest`, `ReleasedBackupsTest`, `FrontDoorTest` | A larger batch, and more cases |

The rest follow new signatures, move code that they share, or add cases.

## Promises and known issues

- **One promise is weaker, by choice:** a tenant's cap on retention [outranks a dead letter that can't be written](../bugs/queues/one-letter-lifted-the-cap-on-retention.md). That is now also listed among the losses.
- **Two entries left the list.** That on backups gave way to one for what remains. That on `quire bench` has tests for its fix, but the long runs that showed it weren't repeated.
- **Five of Quire's own defects were filed as Kafka's or a client's:** aliases that admin clients see, aliases that end a consumer, the hang-up during a login, librdkafka's hang-ups behind the door, and reordering or repeats at planned changes.
  They have moved, and so has the reordering on a full disk, which a broker may be able to end.
- Remainders that only this journal or nothing named now have entries. Most have no test.

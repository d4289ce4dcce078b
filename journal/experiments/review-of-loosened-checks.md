# A review of the checks that had been loosened
<!-- index: Reviews and checks | which are strict again, and why the others can't be -->

A model that wrote none of these checks went through each that had been loosened or switched off, up to 0.2.0 and [since](review-of-tests-changed-since-0.2.0.md).

## Strict again, or stricter

| Check | What it had lost | Now |
|---|---|---|
| `bin/faults` | It turned the replacement of controllers off | [One campaign](../decisions/all-features-on-the-same-partitions.md) has the default, and fails unless a controller is replaced. The others have five controllers on five nodes, so no node could take a place, except while one is added |
| `FaultTest`'s bucket | Its only case had no moves | That campaign has both |
| `FaultTest`'s load | No queues, compaction, transactions, racks or librdkafka | That campaign has them all. It leaves out `--thorough`, since look-ups by time are checked in its moving partitions, and no swept message expires in so short a run |
| `BucketWatch.explains` | While a run of a journal's map was spoiled, any failed read from the bucket was excused | The failure must name a spoiled object. Local offsets were no longer excused already. The excuse ends with the map's rebuilding, which must come within 60 s of the faults' end |
| The ceiling of timestamps | It ignored a found batch that straddled the end | The ceiling is also held against every retained message, at the moment of asking |
| `RestorePhase` | In a topic that had ever been compacted, any record but a key's last might be missing | Every survivor must be there, unless the topic is still compacted by the backup's settings or the lost ones. Then cleaning goes on unseen, and may rightly take any record but a key's last |
| `SlowNodeTest` | Its case of steady load had no limit on moves, and nothing asked for three copies again | It has the other case's limit, and every journal must have three in sync 100 s after the node recovers. While it is slow it stays out [by design](../../docs/operate/health.md), and is still sent the entries |
| The differential test's early batches | It kept the second answer, and so hid a needless refusal | If the second try succeeds, the first refusal stands, and is compared with Kafka's answer |
| `BackupTest.take` | Its claim could wait | It doesn't wait. It is made once more, half a second later, if the jobs were in the bucket |

## As strict as they can be

| Check | Why |
|---|---|
| `RatisQuorumTest`'s burst keeps votes blocked | The test withholds entries for longer than an election timeout, so a follower may rightly stand. A leader that refuses a command still resigns, and fails the test |
| `IsolationTest` masks throttle times | They follow the real time between the caller's own requests, so two equal refusals differ by chance. The leak that they could carry is the other tenant's debt, and `QuotaTest.aRefusalOfAnotherTenantsTopic…` demands exactly 0 there |
| The differential test takes a hang-up for a refused listing | For this client the refusal is a hang-up, so nothing on the wire tells them apart. It counts only for ListGroups, and after a restart each node is asked again as a Java client, and must give Kafka's whole list |
| `TransactionTest.aLateCopyOfAnOlderClientsCommit…` comes on an older connection | TCP keeps a connection's order, so on the same one those bytes are the client's next commit, and must be granted. The case of another coordinator has its own test, which passes |
| `CompactionTest.aPartitionThatKeepsMoving…` spares 2 s | With defaults, 128 moves in 40 s can succeed only if cleaning takes messages that are seconds old, which [was the bug](../bugs/storage/a-crowded-partition-spares-nothing.md). Its ratio of 1 leaves crowding as the only reason to clean, so it tests what it did |

## Still looser than it could be

Six kinds of fault run only by hand: `MINORITY_SPLIT`, the two of read errors, and three of the bucket alone. The split stalls writes for 8 s of the 10 allowed, so it would fail by chance.
The other five could join `FaultTest` once they have passed several runs on quiet cores, which weren't to be had. Meanwhile a hanging bucket and one that is down strike there together with a node's fault,
`BucketTest` has all three, and the simulator has read errors on one node and on all.

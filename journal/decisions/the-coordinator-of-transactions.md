# The coordinator of transactions, and their offsets
<!-- index: Clients, groups and tenants | Requests are judged again after each conditional entry, and pending offsets are ordinary records beside Kafka's library -->

Without transactions, 4 of 35 real applications failed as a tenant: two with the Java client, and Streams and Flink in their exactly-once modes.
[The internals](../../docs/internals/transactions.md) describe the result. Only the chosen options were built. The others were rejected by argument, so they have no numbers.

## Requests that overlap

Under KIP-890 each leader asks the coordinator at a transaction's first batch, so one id has many requests at once. An append can also time out and commit later.

| Option | Verdict |
|---|---|
| One request at a time for each id | A transaction over N nodes waits for N commits in a row, and a timed-out entry still needs a rule |
| The leader keeps a speculative row ahead of the committed one | A second copy of the state, to be rolled back |
| **Entries name the state that they were meant for, and a request is judged again after its entry** | Chosen. A first try is granted as a repeat of itself, so every request tests the path of retries |

One request is not its own repeat. Two new producers that start at once compute the same next epoch, and each would take the other's entry for its own. So a grant carries the id of its request.

## Where the plan was wrong

- **"The next transaction may start at once"** is unsafe for the older protocol. Its transactions share an epoch, so a leader that has no marker yet would add the new batches to the old transaction without asking.
  AddPartitionsToTxn therefore waits for the confirmations. It waits in the coordinator, so the client doesn't back off.
- **"At most one unconfirmed decision"** lets a transaction hang. If one partition of the last transaction is down, the open one can't even be aborted, and it holds back healthy partitions. A row keeps two.
- **A timeout at the last epoch** would need a new producer id, and so a controller. It now leaves the row at epoch 32,767, which nobody can hold, and the next request fetches the id.
- **Seven days for every id** would let an application that takes a new id every 10 s reach 60,000 ids. A tenant past half its quota keeps idle ones for an hour.

## Pending offsets

| Option | For | Against |
|---|---|---|
| Transactional batches and markers in the shard, as in Kafka | The library does everything | Compaction copies records out of order and strips producer ids, and loading replays all at offset 0. Each would silently lose a commit. The engine's markers would also break the shard's expected offsets |
| In the coordinator's row | One write decides and commits | The group must still check the member, and know which offsets are unstable |
| **Ordinary records with keys of their own, beside the library** | Compaction, the index and backups are unchanged | Whatever the library did for pending offsets must be done again |

That last cost was more than first thought. The first version had three holes, all found by reading: OffsetDelete missed an offset that was only pending, a stable fetch of all offsets left it out, and its group didn't exist after a failover.
An ordinary commit that repeats the stored offset must also be written if it overtakes a pending one, though leases would skip it.

The comparison with Kafka found a worse mistake before it landed. A commit skipped deleted topics by the number in their ids, which new topics' ids no longer have, so every offset was dropped.
The unit tests passed, because their topics have ids of the old kind. `TransactionalOffsetsTest` now uses the new kind.

## Speed

`benchmarks/transactions/run --node-cores 4 --warmup 30 --seconds 2`, one case after another on a machine of 32 cores whose load was 40 to 56. So only the ratios mean much. These are medians of three, in transactions a second.

| Partitions | 1 | 8 | 64 |
|---|---|---|---|
| Quire, with a flush of 250 µs | 212 | 146 | 115 |
| Kafka without flushing | 23 | 12 | 12 |
| The same with `add.partitions.to.txn.retry.backoff.ms=1` | 123 | 68 | 48 |

Most of the gain over Kafka's defaults is its back-off of 20 ms. With 100,011 ids on the coordinator, ten more transactions had committed 1.35 s after it was killed.

## The rules in 0.4.0

| Rule | Why |
|---|---|
| A row keeps two unconfirmed decisions, and no third transaction opens | An open transaction can always be aborted, even while a partition of the one before is out of reach |
| AddPartitionsToTxn waits until the last decision is confirmed | The older protocol's transactions share an epoch, so a leader would add the new batches to the old one |
| An older client's EndTxn is refused, by closing its connection, if the producer has used a newer one, or has ended a transaction at another coordinator since it last used this one (`EndingConnections`). The second rule spares kafkajs | It may be the late first copy of that request, and would end the next transaction |
| Epoch 32,767 is only for markers | The transaction of epoch 32,766 ends like any other, and a second entry then gives a new producer id |
| A row from before an accepted loss is void, and its open transaction is aborted at once | The lost entries may have used its next epochs and serials |
| While a transaction is open, the journal gets an entry at least every two seconds | If all replicas crash, its time goes back to its last entry, which would renew the timeout |

- A commit writes the offsets, and then tombstones for the pending records. If a failover comes between, the coordinator's next try does both again.
- A commit or a deletion also writes tombstones for the pending offsets that it has overtaken, so a late decision can't undo it.
- A shard remembers its latest 256 producers' ends, and refuses an enlistment that may be older than one of them, or than its own loading (`PendingOffsets`).
- A shard confirms no decision while a deferred group may hold that producer's offsets.

# librdkafka's abort waits until the transaction times out
<!-- index: Producers | a defect of the client, which Kafka shows too; flushing first avoids it -->

**Found by** two independent tests under faults, as a lead: `abort_transaction` hung for 60 s, and then said that the producer was fenced.

**To reproduce it,** write a message in a transaction, freeze the partition's leader, write another, call `abort_transaction`, and kill the leader. With librdkafka 2.14.1, three nodes and three producers in each cell:

| | Quire | Kafka 4.4.0 |
|---|---|---|
| Abort at once | 60 to 61 s, then fenced | 61 s, then aborted |
| `flush`, then abort | 1 s | 9 to 10 s |

**Cause.** The client purges its queue once, and then waits for the batches in flight. One that fails retriably goes back into the queue, and leaves only when it times out there. That was read from its source and its delivery reports.
Its timeout is the transaction's. Quire has aborted the transaction by then, and fences an older client. Kafka looks for such transactions every ten seconds, so the client's abort came first.

| Option | Verdict |
|---|---|
| Have a node end the wait | A dead leader answers nothing, and no other node is asked about that batch |
| Grant an older client's abort after a timeout | The answer can't give it the new epoch, so one that asks for none would fail at its next transaction instead. The minute stays |

Nothing is lost or shown wrongly. The manual says to flush first. There is no test, since one would rest on the order of the client's threads and the kill.

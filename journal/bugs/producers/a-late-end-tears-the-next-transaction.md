# A late EndTxn ended an older client's next transaction
<!-- index: Producers | its connection's age gives it away, and some late writes too -->

**Found by** the design of transactions, and listed as a known issue. Kafka does the same.

**Cause.** Under the older protocol all of a producer's transactions share an epoch, and EndTxn names nothing else. A first copy that the network held back, while the client repeated it and went on, ended the next transaction half-way.

**Fix.** Clients repeat a request only on a new connection. So the coordinator's node remembers the newest connection on which each producer has ended a transaction, and closes an older one that tries. A client that really uses several reconnects, and succeeds. An error would have made it retry on the same connection for ever.

**After a change of coordinator.** The repeat may have gone to another node. So a node notes the transactions that are open when it stops coordinating. If it finds a later one open on its return, it takes an EndTxn only on
a connection that is newer than that, or has added partitions since. Closing every connection that is older than the leadership would be simpler. But kafkajs never repeats an EndTxn, so each hand-back would have failed a commit.
The narrower rule still failed 7 commits of twelve busy kafkajs producers in an independent test of maintenance. So it now spares clients that use kafkajs's version of EndTxn and don't name their software.

**Late writes.** A client that gives a write up, and aborts without a new epoch, can find it in its next transaction. Only a connection from before the abort can carry it (`LateWrites`).

| Option | Verdict |
|---|---|
| Close every such connection at its next write | Complete, but each ordinary abort would cost a reconnection, and kafkajs reorders overlapping sends when it retries |
| Fail a transaction that has batches from an old and a new connection | An ordinary broken connection would be fatal to clients that never give up a write |
| Close it if none of the aborted transaction's batches had come | Built, and undone. A batch that was refused as too large looks the same. In an independent test, kafkajs's retries then lost 4 and repeated 21 of 588 committed messages |
| **Close it if the producer has written on a newer one** | Chosen. Nobody waits on such a connection |

**After a change of leader.** The likeliest late write waits at a leader that froze, which therefore never hears of the abort. So a leader now doubts in the same way each connection that is older than its leadership,
or than the first write that it saw from that producer. It keeps a row for every older client's partition, up to 8 MiB.

**Left.** A late write passes if it is the first of the next transaction to reach that node. Byte for byte, and by its connection, it is then an ordinary first write.
kafkajs takes the sequence back, so its own write is then refused, and it doesn't commit both.

| Option for that | Why not |
|---|---|
| Raise the epoch at each abort | The older EndTxn's reply can't tell the client, which would be fenced |
| Compare the batch's timestamp with the abort's time | Applications choose their timestamps |
| Hold the write until its connection shows life | A live client is silent too, until it has its answer |

**Tests.** In `TransactionTest`: `aLateCopyOf…`, `aCoordinatorThatWasAway…`, `aLateWriteDoesNotFollow…` and `anOlderClientKeepsItsConnection…`. The other two `aLateWrite…` show what is left, and are expected to fail.

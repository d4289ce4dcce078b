# A move can reorder a producer that isn't idempotent
<!-- index: Producers | librdkafka is made to go back; other clients can't be -->

**How it shows.** With several requests in flight, such a producer [writes its retries after newer messages](../../decisions/clients-during-a-move.md). Any
change of leader does that, but Quire moves partitions unasked.

**Cause.** The client learns of the new leader, and sends it a batch while an earlier one is still on its way to the old leader, or on its way back
refused. In librdkafka's log, the metadata that it had asked for because of one partition named another's new leader too, 3 to 12 ms before that one's refusal was read.

**Fix, for librdkafka.** After a refusal it pauses the partition for 100 ms, and goes on from its oldest message. So for 10 s after a partition
has come from another node, the new leader refuses each such connection's batches for it, until one begins with the same timestamp as
one that it refused at least 50 ms before (`RetryGate`). The old leader's refusal has got home by then. After 2 s it gives up and lets them in.

Each producer sent a message to each partition every 2 ms, or kafkajs every 5, on three nodes of a busy machine. These are the places where a partition's messages stepped back, and the moves.

| producer | before | after |
|---|---|---|
| librdkafka 2.0.2 with its defaults or snappy, twelve partitions that move one by one | 71 in 1,500 | 0 in 1,560 |
| The same with `retry.backoff.ms=10` | 66 in 312 | 31 in 336 |
| librdkafka, one partition, or four that move together | 0 in 238 | 0 in 226 |
| kafkajs, each `send` awaited | 0 in 26 | 0 in 26 |
| kafkajs, `send`s overlapping | 72 in 26 | 97 in 26 |

No message failed or was stored twice in any run. A first version forgot its refusals when the partition moved again within the node, and had one step back in 1,800 moves, probably for that reason.

**Cost.** One more refusal, and so 100 ms, for each such connection at each move, or two if it is there before the move is done. Each makes the client ask for metadata.

**What a review found.** The refusal was `NOT_ENOUGH_REPLICAS`, which uses up one of librdkafka's retries, while the old leader's doesn't. With `retries=0`, 5,000 to 9,000 messages
of 41,000 failed in twelve moves, where none had before. It is now `LEADER_NOT_AVAILABLE`, and none fails. And the gate could open while the old leader still held a batch, if the move
took over 100 ms. Now only a refusal after the move counts. On nodes that had just started, and were starved of processor time, default librdkafka still stepped back
15 times in 240 moves, against 5 in 276 with the first refusal and 24 in 60 without a gate. Once they were warm, it didn't in 300.

**Still open.** kafkajs with overlapping sends, Java with idempotence turned off, and librdkafka if the old leader's answer takes longer than its pause. Only
a partition that never changes leader would be safe. Take two histories: in one, a producer sent "first" to the old leader, where it hasn't arrived yet, and
then "second" to the new one; in the other it sent only "second". Every node has seen the same in both. In the second history, "second" must be stored
some time, however often it is refused first. So it is in the first too, unless a refusal makes the client send "first" ahead of it, and kafkajs retries each `send` on a timer of its own.

The old leader could forward writes instead of refusing them. But these clients leave it only on a refusal, or after five minutes. So a hot partition would
load two nodes for that long, either one's failure would bring duplicates, and the same race would come at the end. That was not built at the time, but [has been since](overlapping-writes-are-forwarded.md).

**Tests.** `MovingPartitionTest.librdkafkaDoesNotOvertake…`, the two after it, and `RetryGateTest`. `RetryAfterMoveTest.aProducerWithoutIdempotenceKeepsItsOrder` plays a
client like kafkajs, and is expected to fail. Idempotence, or one request in flight, avoids it.

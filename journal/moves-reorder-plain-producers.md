# Open: a move can reorder a producer that isn't idempotent

**How it shows.** With several requests in flight, such a producer [writes its retries after newer messages](clients-during-a-move.md). Any
change of leader does that, but Quire moves partitions unasked.

**Cause.** The client learns of the new leader, from a refusal or from any node's metadata, and sends it a batch while an earlier one is still on
its way to the old leader, or on its way back refused.

**Why a node can't prevent it.** The batches carry no producer id and no sequence. To the new leader, a batch that has overtaken another
looks exactly like one that hasn't, and no node need have seen the earlier one yet. Forwarding the old leader's writes would make it rarer, but a
forwarded batch races the client's next one in the same way. That was reasoned, not built.

**Test.** `RetryAfterMoveTest.aProducerWithoutIdempotenceKeepsItsOrder`, expected to fail. Idempotence, or one request in flight, avoids it.

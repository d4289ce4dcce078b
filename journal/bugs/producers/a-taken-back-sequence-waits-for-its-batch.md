# Bug: kafkajs's retries were stored twice
<!-- index: Producers | Other messages wait two seconds for the batch whose sequence they took, and restamped retries carry a digest -->

## Under a new sequence
**How it showed.** One of kafkajs's own tests loses the answer to the first of four overlapping sends. Quire stored five messages and Kafka four, so Kafka seemed right.

**The trace**, of kafkajs 2.2.4 against both, says otherwise. After the lost answer the client gives sequence 0 to the next send, and retries the first one last.

| sends | Kafka | Quire before | Quire now |
|---|---|---|---|
| 0, 1, 2, 3 | 0, 3, 2, 0: **1 is acknowledged and lost**, and 0 is there twice | 0, 1, 3, 2, 0 | each once |
| Of two, one, three and one messages | The first once. The other three sends fail | All, and the first twice | each once |

**Options.**
- *Mark the displaced batch, and confirm the next one with its contents.* It would cover sends for several partitions too. But after a change of leader kafkajs can take back the
  sequence of a batch that was acknowledged, and a later, identical message would then be dropped. Not built.
- *Refuse other messages under a stored sequence.* That was [rejected before](other-messages-under-a-stored-sequence.md), since the first batch need never come back.
- **Refuse them retriably, for two seconds.** The first batch's retry then still has its sequence, and is recognised. If it doesn't come, they are appended as before. Nothing can be lost by it.

A request for several partitions is never refused so, since that takes back the others' sequences too. Its retry can still be stored twice, and so can one that comes after the two seconds.

## With new timestamps
Replicas know a batch by its header, which can't show a copy whose times moved unevenly. The leader compared it with the log, but inflates nothing, and the original may be deleted.
Now the front end digests keys, values and headers while it validates them, and a small entry before the batch carries that to the replicas. It comes before, so that a
failover can't leave a batch without it. Only idempotent batches of several messages pay for it, and none from Java's client or librdkafka, which resend the same bytes.

A forgotten producer's batch with a fresh timestamp used to skip the old parts of the archive. Now only those two clients' batches do. Dropping the shortcut for them too would have had new
producers read a day's archive, since nodes give out ids from blocks that interleave.

Two kinds of retry [still went unrecognised](retries-that-the-header-hides.md).

**Tests.** `KafkajsLostAnswerTest`, `SequencerTest` and `BatchCopyTest`. In the simulator's schedules every other producer has digests.

# One refused message makes idempotent librdkafka repeat others
<!-- index: Producers | open: it sends unanswered batches again under a new epoch, and no node can safely tell -->

**Found by** an independent check of a record of clients' requests.

**How it showed.** A leader was killed just as its producer had a message for another topic refused as too large. Between 5 and 13 acknowledged messages were stored
twice, with librdkafka 2.0.2 and 2.14.1. Kafka did the same.

**Cause.** The refusal leaves a gap in one partition's sequence, so librdkafka raises its epoch and numbers every partition from 0 again. That includes batches that were
stored, but whose answers were lost. `Sequencer` takes sequence 0 of a new epoch as new.

**Open.** No fix has been tried, because no exact one is possible in a node. Take two histories, in both of which a node stores a batch and sends its answer:

1. The answer is lost. The client raises its epoch, and sends the messages again.
2. The answer arrives. The client raises its epoch, and the application sends equal messages, as it may.

The nodes receive the same bytes in both. The first needs one copy and the second needs two, and no request says which answers its client has had.

| Option | Why not |
|---|---|
| Compare a new epoch's first messages with the old epoch's last, timestamps included | It would catch most repeats. But it acknowledges and drops the second history's messages if the application sets its own timestamps, or sends equal messages within a millisecond. A loss is worse than a repeat |
| Refuse an epoch that the node didn't give out | Clients raise their own after any refusal or timeout, so this would stop sound producers |
| Hold a refusal back until the producer's other batches are answered | Those are on other nodes, or still in the client, and only the client knows which answers have arrived |

The client could fix it, by settling each unanswered batch under its old number before it raises its epoch.

**Test.** `SequencerTest.anUnansweredBatchThatComesAgainUnderANewEpoch…` is expected to fail. It passes under the old epoch.
`aNewEpochStartsAtZeroAndFencesTheOldOne` requires the opposite verdict for the same two batches.

## A timeout does it too

In one recorded run on starved cores, idempotent librdkafka 2.0.2 got almost nothing through for 300 s, its `message.timeout.ms`. As the oldest messages timed out, it raised its epoch and sent the rest again.
One batch was stored three times, under epochs 3, 14 and 29, each from sequence 0. It wasn't tried on Kafka.

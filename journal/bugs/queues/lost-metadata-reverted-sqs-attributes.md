# Lost metadata reverted an SQS queue's attributes
<!-- index: Consumer groups and queues | a queue lost its delay or its dead-letter queue, where a share group keeps the safer setting -->

**Found by** an independent test that [tried earlier bugs through SQS](../../experiments/earlier-bugs-through-sqs.md), by reading. The simulator then showed it. It wasn't run on real nodes.

**How it showed.** After an accepted loss of metadata, `DelaySeconds`, `VisibilityTimeout` and `RedrivePolicy` were those of the controllers' old copy. So jobs came early, came again while they ran, or died after fewer tries than their owner had allowed.

**Cause.** [The earlier fix](lost-metadata-reverted-queue-settings.md) merges groups' settings. An SQS queue has its attributes among its topic's, of which only retention was kept.

**Fix.** `SqsSettings` keeps the greater of each number, and a dead-letter queue that either version has. Either may be the later, so a value that was lowered on purpose rises again.

**Test.** `OldCatalogTest.anSqsQueueKeepsTheSaferOfEachOfItsAttributes`. The fix costs nothing.

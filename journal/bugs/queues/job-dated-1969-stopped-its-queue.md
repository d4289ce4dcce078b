# A job dated 1969 stopped its queue
<!-- index: Consumer groups and queues | Kafka's builder refuses negative timestamps, which Produce admits -->

An independent test of queues found that a queue stopped at 20 of 206 jobs, and named no problem.

**Cause.** Cutting a large batch down used Kafka's builder, which throws at a negative timestamp. The same offsets were then lent first again.

**Fix.** The excerpt is [copied as bytes](one-message-ended-every-node.md). If it would be larger than its batch, the batch is sent whole.

**Tests.** `ExtremeBatchesTest.excerptKeepsAnyTimestamp`.

# Cleaned batches ignored their topic's limit, and one message could stop all cleaning
<!-- index: Storage | survivors were packed to 256 KiB and compressed at the default level, whatever they came from -->

**Found by** an independent test of clients: with `max.message.bytes=16384`, a cleaning stored batches of 256,407 bytes. Reading the code showed two more faults.
A message that its producer had compressed well could exceed 8 MiB at the default level, which failed every pass. And records that compress well only together were stored apart, which could multiply a tenant's bytes by hundreds.

**Fix.** `CopyWriter` first finds a source batch's survivors. If they are small they share a batch, within the topic's limit. Otherwise they stay together, are tried at a high level of compression, and are halved only if that doesn't fit.
A batch may still be as large as its source, if the limit has been lowered since, and a single message up to 8 MiB.

**A test of that fix** showed two ordinary messages that still stopped cleaning. A plain one of exactly the largest size grew by the bytes of its new offset delta. And librdkafka's Snappy looks twice as far back as Java's.
Snappy now has a wide setting. A single record that still doesn't fit begins another copy at its batch's own offset, where a batch that is kept whole isn't encoded anew at all. A pass can do that 31 times.

**Not chosen.** Changing the codec would break consumers that lack the new one. An empty batch before the record would stall some clients.

**Cost.** A batch that has survivors is decoded once more.

**Tests.** `CompactedTopicsTest.noCleanedBatchExceedsItsTopicsLimit` and `theMostAwkwardMessagesSurviveACleaning`, `aMessageOfExactlyTheLargestSize…`, and `KafkaBatchFormatTest`.

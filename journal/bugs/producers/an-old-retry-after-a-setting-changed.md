# An old retry was refused for good after a topic's setting had changed
<!-- index: Producers | the log's copy and the retry are compared by their messages -->

**Found by** an independent check of recorded requests against the promises. Of 36 byte-identical retries from before their producers' last five batches, 25 got `OUT_OF_ORDER_SEQUENCE_NUMBER`
once `compression.type` or `message.timestamp.type` had changed. That included Java's and librdkafka's.

**Cause.** A producer's row has its last five batches' fingerprints as they were sent. The log has only the batch as it was rewritten, and a retry is rewritten by today's settings.
`LogSearch` compared messages only if the retry came with a digest, and one of the two was compressed at the search's start.

**Fix.** The search always digests what it finds. A retry that has its sequences, and matches in no cheaper way, is digested too, on the cleaner's thread.

| Other option | Verdict |
|---|---|
| Compare the retry's header as it was sent | It misses an original that was itself rewritten |
| Digest every batch of Java's and librdkafka's on arrival | All writes would pay for a rare retry |
| Confirm any batch with the same sequences | It would confirm other messages, which were never stored |

**Cost.** An old retry's answer waits for up to two steps of a cleaning. The usual path is unchanged.

**Test.** `OldRetryTest.anOldRetryIsConfirmedThoughASettingHasChanged…`.

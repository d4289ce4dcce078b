# Two kinds of retry went unrecognised
<!-- index: Producers | a lone message across a change of settings, and a compressed batch with new times from long ago -->

**Found by** the design of digests, which listed both. They affect idempotent clients other than Java's and librdkafka.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A lone message's retry was "out of order", or stored twice, if `compression.type` or `message.timestamp.type` had just changed | Only its stored header was remembered | It gets a digest too, from cluster version 2. A leader of 0.2.0 wouldn't compute one for the retry | A small entry before each such batch |
| A compressed retry whose times had moved unevenly, from over five batches back, was "out of order" | The log's copy has no digest, and the engine inflates nothing | `LogSearch` has the cleaner's thread digest what it finds | That answer waits for one step of a cleaning |

Searching the log for lone messages too would need no entry. But each sequence that kafkajs reuses would then wait for a read.

**Tests.** `RewrittenRetryTest.anUnknownClientsLoneMessage…`, `OldRetryTest.aCompressedRetryWithNewTimes…`.

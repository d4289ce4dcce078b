# A clean stop cut SQS's requests
<!-- index: Consumer groups and queues | after 300 ms, which left messages hidden that nobody had got -->

**Found by** two independent tests. With `maxReceiveCount` 1, six clean restarts made dead letters of 1 of 3,956 and 2 of 4,424 messages that no worker had seen.

**Cause.** There were two. A stopping leader left its receives [in doubt](sqs-hid-messages-that-nobody-got.md). And a stopping node closed its clients' connections after 300 ms and exited, whatever it had asked for.

**Fix.** A node that stops begins no more requests, and waits for those under way until 5 s after the signal. It then answers the rest with 503, and withdraws their receives before it exits.

**Test.** `SqsStopTest`.

**Cost.** A stop takes as long as the slowest request under way, within that limit.

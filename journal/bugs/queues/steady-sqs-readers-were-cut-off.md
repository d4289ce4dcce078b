# SQS workers that read steadily were cut off, and their messages stayed hidden
<!-- index: Consumer groups and queues | a slow reader is hurried only for other tenants' sake, and an unsent reply gives its messages back -->

**Found by** an independent test of SQS. It came when [SQS took over Kafka's rules for stalls](slow-sqs-clients-were-cut-off.md); 0.4.0 cuts none off.

**How it showed.** 100 workers on links of 1 Mbit/s drained messages of 1 MB. 14 of 200 replies were cut short, and 41 on a shared link. With `maxReceiveCount` 1, those became dead letters that nobody had seen.

**Cause.** Once a tenant's own memory for replies was full, a reply had 3 s, whatever its progress. A Kafka consumer is then given smaller replies, which a message of SQS can't be. And nothing followed a failed write but the close.

**Fix.** The 3 s apply only while the whole node's memory for replies is exhausted. A receive whose reply the socket hasn't taken whole gives its messages back, uncounted, whoever ended the connection.

**Test.** `SlowReceiversTest`.

**Cost.** A tenant's clients that don't read at all hold its own room for 30 s, as in 0.4.0, and not for 3.

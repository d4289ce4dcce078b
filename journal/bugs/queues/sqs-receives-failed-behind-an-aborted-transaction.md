# SQS's receives failed behind an aborted transaction
<!-- index: Consumer groups and queues | a round passed over only as many aborted records as were asked for -->

**Found by** an independent test of clients, with no fault. Behind 200,000 aborted records every receive got 503 for minutes, since the queue passed about 600 a second.

**Cause.** A round read and parsed a whole batch, but reported only the offsets that it had wanted as empty.

**Fix.** It reports aborted batches and markers whole, without parsing them, to the same `Deliveries.skip` that share groups' fetches use. If a read held nothing else, the round reads a further MiB to look for the end.

**Cost.** Aborted batches are still read once, against the tenant's `bytes-out`, since other producers' messages may lie among them.

**Test.** `SqsReadsTest.aReceivePassesALongAbortedTransaction`.

# One small message ended every node
<!-- index: Consumer groups and queues | Kafka's parser built 20 million headers; queues now copy records as bytes -->

An independent test of queues found it. A gzip batch of 58 KB held one message with 20 million empty headers. Copying it to a dead letter, or cutting its batch down for a worker, ended the leader with
`OutOfMemoryError`. Each successor took the dead letter up again, also after a restart.

**Cause.** Produce checks batches as a stream, but queues read them with Kafka's parser, which makes objects of everything.

**Fix.** `RecordFields` streams a record, and `BatchWriter` compresses as it goes, so only compressed bytes are held. A letter's headers change, and a record begins with its length, so
`MessageCopies` reads it twice. `MessageWalk` ends after 8 MiB of inflation, and the tenant's `bytes-out` pays for a quarter of the excess. Parsing left the maintenance thread for one of its own.

Refusing such batches at Produce would have left stored ones lethal. **Cost:** a dead letter's batch is inflated three times, not once.

**Tests.** `ExtremeBatchesTest` bounds the bytes allocated. The two scripts that ended real nodes now pass.

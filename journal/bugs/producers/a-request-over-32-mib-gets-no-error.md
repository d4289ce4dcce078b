# A Produce request over 32 MiB gets no error
<!-- index: Producers | open: the connection is closed, so its producer retries until it times out -->

**Found by** an independent test with stock clients.

**How it showed.** librdkafka, with its own limit raised, retried one message of 40 MB for five minutes, and the nine small ones behind it timed out too.
A default kafkajs `send` of 360 valid messages of 100 KB failed with `ECONNRESET`. Kafka refuses only the large message, and stores all 360.

**Cause.** `RequestReader.frontRoute` closes the connection once a frame's length is over `ProduceApi.MAX_FRAME_BYTES`. Clients take a close for a passing fault.
Kafka closes too, but by default only above 100 MiB.

**Open.** No fix has been tried. An answer must name each partition, and the names lie between the batches. So a fix must either hold the whole frame, which
a small heap can't afford, or read it a partition at a time.

**Test.** `ProduceTest.aMessageOfFortyMebibytes…` is expected to fail. It passes with 30 MiB.

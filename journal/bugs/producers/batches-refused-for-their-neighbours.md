# Valid batches were refused for their neighbours' size
<!-- index: Producers | the limit on decompression was the request's, and its error is final -->

**Found by** an independent test of earlier tests' leads.

**How it showed.** A Java producer flushed 540 compressed documents of 0.9 MB and 60 small orders. All the orders, and about 80 documents, failed for good with `RecordTooLargeException`. Kafka stored all.

**Cause.** A request could inflate to 128 MiB in all. Every compressed batch after that got `MESSAGE_TOO_LARGE`, which no client retries.

**Fix.** The limit is each batch's. `BatchChecks` goes through a request in turns, between which other tenants have theirs and this one's debt is paid.
After 8 s the rest gets the retriable `REQUEST_TIMED_OUT`, so that the answer comes before the client gives up.

A retriable error straight after 128 MiB would have been simpler. It was rejected because `acks=0` would lose those batches, and a producer without idempotence would reorder them.

**Test.** `ProduceTest.aBatchIsNotRefusedForHowFarTheOthers…`.

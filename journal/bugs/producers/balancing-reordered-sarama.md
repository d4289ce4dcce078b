# Balancing reordered an idempotent Sarama
<!-- index: Producers | it is a fragile writer too -->

**Found by** an independent test of clients.

**How it showed.** With no fault, hot partitions moved to other nodes. Twelve of 24 producers then reported failures, and four had acknowledged messages stored out of order.

**Cause.** Sarama's retry races its newer batches at any change of leader, on Kafka too. Only kafkajs and producers without idempotence counted as fragile.

**Fix.** `ClientProfile.isFragile` says who is, and Sarama's topics stay on their nodes.

**Found later,** by an independent test of that fix: a Sarama with `ApiVersionsRequest=false` and its own client id was still moved, since it can't be told from a kafkajs with its timeout. Both are fragile, so such a client now is.

**Cost.** One node carries all of such a topic of up to 8 partitions.

**Tests.** `ProduceTest.anIdempotentSaramaIsAFragileWriter` and `aClientThatIsEitherKafkajsOrSarama…`.

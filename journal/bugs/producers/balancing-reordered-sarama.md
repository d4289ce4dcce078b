# Balancing reordered an idempotent Sarama
<!-- index: Producers | it is a fragile writer too -->

**Found by** an independent test of clients.

**How it showed.** With no fault, hot partitions moved to other nodes. Twelve of 24 producers then reported failures, and four had acknowledged messages stored out of order.

**Cause.** Sarama's retry races its newer batches at any change of leader, on Kafka too. Only kafkajs and producers without idempotence counted as fragile.

**Fix.** `ClientProfile.isFragile` says who is, and Sarama's topics stay on their nodes.

**Cost.** One node carries all of such a topic of up to 8 partitions.

**Test.** `ProduceTest.anIdempotentSaramaIsAFragileWriter`.

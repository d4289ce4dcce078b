# Sarama was taken for kafkajs
<!-- index: Producers | its rebatched retries were stored again -->

**Found by** an independent test of earlier tests' leads.

**How it showed.** Nodes were killed under an idempotent Sarama 1.45.2 producer with its default `Version`. Of 90,970 messages, 27 were stored twice.

**Cause.** kafkajs gives a sequence number to other messages after an error, so Quire lets it. It is told by its versions and its batches' headers, and that Sarama sends the very same.

**Fix.** A client that hasn't greeted is not taken for kafkajs if it has Sarama's default client id, or its default timeout of 10 s, where kafkajs has 30 s. It is then held to its sequences, as on Kafka.

**What is left.** Nothing else in their Produce requests differs. A Sarama below `Version` 2.4 that has changed both of those defaults is still taken for kafkajs.
A kafkajs with its own client id and `timeout: 10000` is treated as on Kafka, by the nodes that it hasn't greeted. The fix wasn't run against Sarama itself.

**Test.** `ProduceTest.aClientWithSaramasTimeout…`.
What is left has two tests that are expected to fail, `anOldSaramaWithItsOwnClientId…` and `kafkajsWithItsOwnClientId…`. No further fix has been tried.

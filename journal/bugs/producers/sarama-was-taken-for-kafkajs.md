# Sarama was taken for kafkajs
<!-- index: Producers | its rebatched retries were stored again -->

**Found by** an independent test of earlier tests' leads.

**How it showed.** Nodes were killed under an idempotent Sarama 1.45.2 producer with its default `Version`. Of 90,970 messages, 27 were stored twice.

**Cause.** kafkajs gives a sequence number to other messages after an error, so Quire lets it. It is told by its versions and its batches' headers, and that Sarama sends the very same.

**Fix.** A client that hasn't greeted is not taken for kafkajs if it has Sarama's default client id, or its default timeout of 10 s, where kafkajs has 30 s. It is then held to its sequences, as on Kafka.

**Second fix.** Nothing else in their Produce requests differs, so a Sarama that had changed both defaults was still taken for kafkajs. But Sarama asks for its producer id with a timeout of 0, and kafkajs with 60 s.
Such a request, in a version that an old Sarama sends, now gets epoch 1 instead of 0. kafkajs never raises its epoch outside transactions, so any node can tell their batches apart, with no memory. It was read from Sarama's source, and not run against it.

**No one rule is safe for both.** Say that message A is stored, and then A and B come under its sequence. From Sarama that is a retry, and from kafkajs it may be a new send.

| Rule | Harm |
|---|---|
| Store both | Sarama's A is there twice |
| Refuse it if the first messages are alike | A kafkajs that sends equal messages offers that sequence for ever |
| Store only B | kafkajs's second A is lost |

**Third fix.** The rule about the timeout took a kafkajs with its own client id and `timeout: 10000` for Sarama. It was only needed for a Sarama that had its id from 0.2.0. Outside transactions kafkajs's epoch is always 0,
with or without idempotence, and Sarama's is -1 or at least 1, so the epoch now decides. Any client that hasn't greeted, and asks with a timeout of 0, gets epoch 1.

[A patch](sarama-was-taken-for-kafkajs.patch) would have given kafkajs an epoch of its own, 16,384. It lost: a 0.3.0 node takes any raised epoch for Sarama's, and producers that got 0 before the upgrade would have lost their
protection just as the nodes restart.

**What is left.** A coordinator chooses a transaction's epoch. There a client with its own id and a timeout of 10 s is held to its sequences, as on Kafka, by the nodes that it hasn't greeted.

**Tests.** `ProduceTest.kafkajsWithItsOwnClientId…`, `anOldSaramaWithItsOwnClientId…` and `inATransaction…`.

# The renaming of brokers undid itself, and hung up on other clients
<!-- index: Producers | default kafkajs lost messages at one kill; it is now shown aliases -->

**Found by** independent tests of clients and of groups.

**How it showed.** Default kafkajs producers with overlapping `send`s lost 739 of 166,272 confirmed messages in four kills, and 319 at a clean stop. With nodes named `n1` to `n3` awaited ones lost too.
Idempotent and transactional ones stored whole `send`s twice at every change of leader. kafka-python and Java's client, when set to Kafka 2.0, were hung up on after 8 idle seconds with no fault, and then failed or missed a topic.

**Cause.** Brokers were renamed only on a connection that had written. The renaming made kafkajs replace all its brokers, so its next refresh went over a new connection, and got the true names. That brought back its bootstrap
broker, which had answered, and the retry left it out. The hang-up was there to keep connections that hadn't written out of its choice, and went by a guess at the client.

**Fix.** [Aliases](../../decisions/kafkajs-is-shown-aliases.md), which are the same on every connection and replace no broker. Only a connection whose last request was a write of nothing, which only kafkajs sends, is closed early.

**Cost.** See the decision. No format changes.

**Not changed.** A transactional kafkajs with its own client id and a `timeout` of 10 s is still [taken for Sarama](sarama-was-taken-for-kafkajs.md). Other messages under a stored sequence are then refused, and fail the transaction. They aren't dropped.

**Tests.** `KafkajsFaultsTest`, with the real library; `BrokerAliasesTest` and `AliasPlanTest`.

# The aliases came and went for a kafkajs that refreshes often
<!-- index: Producers | a guess that a client couldn't reach its aliases lost messages with no fault; it was deleted -->

**Found by** an independent test of the [aliases](../../decisions/kafkajs-is-shown-aliases.md), before any release had them.

**How it showed.** In the six minutes after a move or a node's start, producers with overlapping `send`s lost and repeated confirmed messages, though nothing failed. They had a `metadataMaxAge` of 0.5 to 5 s, or default settings and a further topic each second.

**Cause.** A connection that went on asking for 3 s was taken for one that can't reach the aliases, and was given the nodes. kafkajs asks over a random connection, so its answers took turns.
Each turn disconnected the aliases, which failed their sends. The retry skipped the bootstrap node, which had answered and now had those partitions.

**Fix.** The guess is deleted, with all that a connection remembered for it. The aliases follow from the metadata and the time alone.

**Cost.** A client that really can't reach the aliases now [fails on their partitions](../../../docs/reference/known-issues.md#kafkajs-fails-while-it-cant-reach-an-alias), until they end or it is given a `socketFactory`. No format changes.

**Tests.** `BrokerAliasesTest.aProducerThatAsksAgainAndAgain…`. The fallback's test, `aProducerThatCannotReachTheAliases…`, is now expected to fail.

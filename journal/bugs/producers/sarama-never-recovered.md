# An idempotent Sarama never recovered from a change of leader
<!-- index: Producers | retriable refusals of its stale sequences fed themselves -->

**Found by** an independent test of clients.

**How it showed.** After one restart of a node, Sarama 1.45.1 failed about 60% of its messages for as long as it ran. Against Kafka 4.4 it failed 5 to 121 around the restarts, and none at rest.

**Cause.** Sarama raises its epoch whenever it gives up on a message, and those that it has already numbered go out under the new epoch. Kafka calls them out of order at once. Quire first refused them retriably, in case an earlier batch was on its way.
While Sarama backed off it numbered more, and the final error spoilt those too.

**Fix.** Sarama has a `ClientProfile`, and is told at once. Where a producer may start at any sequence, it needn't have gone back first.
It is known by its software's name, its default client id, or a raised epoch. Its default timeout alone isn't enough, since any client may have that.

With the finder's script, six producers then failed 16 to 43 messages each over three restarts, and none at rest. In another tester's run, on crowded cores, they failed 103 to 448, and again none at rest.

**Test.** `ProduceTest.saramaIsToldAtOnce…`.

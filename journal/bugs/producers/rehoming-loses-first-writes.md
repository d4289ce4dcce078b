# Rehoming lost a producer's first writes
<!-- index: Producers | writes with acks=0 are now forwarded to the new leader -->

**Found by** an independent test of the core. A producer with `acks=0` had looked up 120 unwritten topics. A node joined and was given 24, and 5 of the first messages were lost.

**Cause.** A topic is pinned only once a fragile writer has written. The old leader dropped that first write and closed the connection, which is all that such a client notices.

| option | verdict |
|---|---|
| Pin unwritten topics | Growth would leave every idle topic behind, and a rare writer beside idempotent ones would still lose |
| Pin a topic when it is looked up | Every client looks topics up, and none says how it will write |
| Forward one write, and then close | The close loses what the client has sent since |
| **Forward, and stay open** | Chosen (`WriteForwarder`). It also covers operators' moves and journals that are handed back |

**Two mistakes.** A second tester refreshed the client's metadata at 5,000 messages a second, and direct writes overtook forwarded ones in 12 of 15 topics. So the new leader now asks the forwarder when it has drained.
That left 3 of 15, each by about 40 ms, which points to Nagle's algorithm in the client's kernel. Asking 250 ms later left none.

**Cost.** A second hop until the client refreshes, by default within five minutes, and then a pause of a quarter of a second for each partition.

**Left.** A first write that wants a reply is still refused, so overlapping first sends of kafkajs, or of Java without idempotence, may be reordered. A node of 0.2.0 takes no forwarded writes.

**Test.** `ForwardedWriteTest`.

# A full disk reversed Java's retries
<!-- index: Producers | without idempotence; a batch that would be stored too early now waits for those that were refused before it -->

**Found by** an independent test of limits.

**How it showed.** Ten Java producers without idempotence kept three messages of 100 KB each under way, while the disks filled and were freed twice. All ten were reordered, in 33 places.

**Cause.** Java puts each refused batch back at the front of its queue, so several come again in reverse. The node then closes the connection, which restores librdkafka's order, but not Java's.

**Tried.** [A patch](a-full-disk-reverses-javas-retries.patch) notes the order of a connection's refusals, and has each retry wait up to 2 s for those before it. It passed its tests with a played client.
On real nodes, freed three times, 8 of 10 were still reordered, in 15 places. That is one run of each, and the rest wasn't traced. Likely causes are a newer batch that fits just after an older one was refused, which still closes the connection,
and a partition that is moved for room. So it was left out.

**Fix.** The engine notes the order in which a connection's batches were refused, and stores them only in that order (`RetryOrder`). A batch that comes too early, retry or new, is held and handed in again at its turn. The connection stays open.

| other option | verdict, by reading |
|---|---|
| Refuse an early batch, and hold nothing | Each round of retries is the reverse of the last, with new batches at its end. So a producer with a backlog would never get back in order, and would store a batch or two for each back-off |
| Hold retries before the engine, as the patch did | They would also wait while the disk is still full, and hold up the answers for the connection's other partitions |
| Store a held batch when its wait ends | Held batches can take all five of the client's requests, so that the missing one can't be sent. They are refused instead, three times, unless the client has never retried |

**Measured** on three nodes with disks of 200 MiB, ten producers, and four freeings in each run. Before, there were 66 steps back in 6,790 sends. With the fix there were none in 7,869, nor in 7,549 to six partitions with 30 sends open.
The run before had four changes of leader and the others none, so they aren't strictly alike. Two runs that wrote three times as fast overshot a leader's disk, which then gave its journal up, and had 31 and 8 steps back. All 8 came at that change.

**A bug in the fix,** found by an independent test under load. Batches that a producer had given up were owed for ever. Long afterwards its writes waited 10.5 s, and with `retries=1` 50 of 500 failed.
A partition's order is now forgotten after 3 s without a request, and a held batch is refused no more often than its client has been seen to retry.

**And another,** found by an independent test of the fix. Giving up a dead batch also forgot those that were only pausing, so 7 of 10 producers that gave something up had acknowledged messages reordered. Only those that haven't come since the waits began are forgotten now.

**Tests.** `RefusedWriteOrderTest`.

**Cost.** If a client has given a batch up within seconds of there being room again, the partition's next batches wait for 1.5 s, and as long again for each of up to three retries.

**What stays.** The order is the connection's, so it is lost if the partition changes its node or the connection breaks while batches are owed.

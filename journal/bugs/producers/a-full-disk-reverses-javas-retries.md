# A full disk reversed Java's retries
<!-- index: Producers | without idempotence; two designs that put them back in order were tried, and left out -->

**Found by** an independent test of limits.

**How it showed.** Ten Java producers without idempotence kept three messages of 100 KB each under way, while the disks filled and were freed twice. All ten were reordered, in 33 places.

**Cause.** Java puts each refused batch back at the front of its queue, so several come again in reverse. The node then closes the connection, which restores librdkafka's order, but not Java's.

**Tried.** [A patch](a-full-disk-reverses-javas-retries.patch) notes the order of a connection's refusals, and has each retry wait up to 2 s for those before it. It passed its tests with a played client.
On real nodes, freed three times, 8 of 10 were still reordered, in 15 places. That is one run of each, and the rest wasn't traced. Likely causes are a newer batch that fits just after an older one was refused, which still closes the connection,
and a partition that is moved for room. So it was left out.

**Tried next,** in [a second patch](a-full-disk-reverses-javas-retries-2.patch). The engine notes the order in which a connection's batches were refused, and stores them only in that order (`RetryOrder`). A batch that comes too early, retry or new, is held and handed in again at its turn. The connection stays open.

| other option | verdict, by reading |
|---|---|
| Refuse an early batch, and hold nothing | Each round of retries is the reverse of the last, with new batches at its end. So a producer with a backlog would never get back in order, and would store a batch or two for each back-off |
| Hold retries before the engine, as the patch did | They would also wait while the disk is still full, and hold up the answers for the connection's other partitions |

**What a wait in vain means** can't be known. The missing batch may have been given up, or the held ones may have all five of the client's requests. Independent tests broke each attempt to serve both:

| after 1.5 s | what happened |
|---|---|
| Refuse the held ones to make room, up to three times for each partition | No step back in 7,869 sends to one partition, nor in 7,549 to six, though those took up to 20 s. But batches that had been given up were owed for ever: later writes waited 10.5 s in a healthy cluster, and with `retries=1` 50 of 500 failed |
| The same, and forget a partition's order after 3 s of silence | A client that was frozen for 6 s had given nothing up, and 8 of 8 were reordered |
| The same, and keep those that have come again | With 40 busy partitions, each paid in turn while more batches expired. About 130 sends failed after the cluster was healthy, and none on 0.4.0 |
| Forget all that the connection is owed, and store the held ones | The patch. No step back in 7,537 sends to one partition, but 215 in 8,479 to six. With 40 partitions and batches given up, about 130 were reordered as room came, much as on 0.4.0, and none waited or failed afterwards |

These ran on three nodes with disks of 200 MiB. Without any fix, ten producers had 66 steps back in 6,790 sends, though that run also had four changes of leader.

**Why it was undone.** With the last of those, 3 of 1,000 simulated schedules stored a batch ahead of an earlier one of its connection: seeds 88000408, 88000420 and 88000856. They passed with the third, which refuses.
So it put right one partition on a full disk, but gave up an order that closing the connection had kept.

**Test.** `RefusedWriteOrderTest.javasRetriesAreStored…` is expected to fail.

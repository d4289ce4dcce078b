# A full disk reverses Java's retries
<!-- index: Producers | without idempotence, and with no change of leader; one fix was tried, and wasn't enough -->

**Found by** an independent test of limits.

**How it showed.** Ten Java producers without idempotence kept three messages of 100 KB each under way, while the disks filled and were freed twice. All ten were reordered, in 33 places.

**Cause.** Java puts each refused batch back at the front of its queue, so several come again in reverse. The node then closes the connection, which restores librdkafka's order, but not Java's.

**Tried.** [A patch](a-full-disk-reverses-javas-retries.patch) notes the order of a connection's refusals, and has each retry wait up to 2 s for those before it. It passed its tests with a played client.
On real nodes, freed three times, 8 of 10 were still reordered, in 15 places. That is one run of each, and the rest wasn't traced. Likely causes are a newer batch that fits just after an older one was refused, which still closes the connection,
and a partition that is moved for room. So it was left out.

**Not tried.** Refusing that newer batch too, in place of the close. It needs a rule for a client that never retries.

**Test.** `RefusedWriteOrderTest.javasRetriesAreStored…`, which is expected to fail.

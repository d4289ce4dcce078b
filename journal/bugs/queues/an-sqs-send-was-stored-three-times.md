# An SQS send was stored up to three times
<!-- index: Consumer groups and queues | a move, a slow link or a failover made twins, which then jammed clients' deletions -->

**Found by** four independent tests of 0.4.0. With one follower 0.8 s late, 8 of 8 moves stored a send twice. A link that held its bytes for 9 s stored one three times, under one leader.
After a failover, twins with one `MessageId` came in one reply, and stock clients' deletions of the whole batch were refused for ever.

**Cause.** The asked node sent the batch again after 4 s of silence, or 0.3 s after a change of route, and nothing told the copy from a new batch.

**Fix.** The node [numbers each send](../../decisions/calls-that-take-effect-once.md#sends) as an idempotent producer would. That works before the upgrade is finalised too.
A send that is in doubt is never answered as denied or over quota, since the front end would then try it anew.

**Tests.** `SqsLostCallsTest.aSend…`, `SqsOnceTest`, and the random schedules, which no longer let an SQS send be committed twice.

**Cost.** A producer's row for each node that sends to a queue, and for each send that it has under way at once. A node's first send to a queue waits for a controller if it has given out no producer id for a minute.
Kafka's clients see producer ids on the batches.

# A dead letter was written twice
<!-- index: Consumer groups and queues | after a lost confirmation, a move or a failover; the queue now commits its letters' number first -->

**Found by** two independent tests. One saw three letters twice, with moves and no fault. The other showed what twins with one id do to SQS's clients. The manual admitted it for failovers only.

**Cause.** A queue sent a batch of letters, and buried their messages once that was confirmed. Without a confirmation in 5 s, or under the next leader, it made and sent a new batch.

**Fix.** Before it sends a batch, the queue commits a `Consignment`: which messages go, under which [producer number](../../decisions/calls-that-take-effect-once.md#sends). While one is open, any leader sends just those messages under that number.
The target knows a repeat by the number alone, since another build may compress it differently.

Numbering in the leader's memory would have missed failovers. A number worked out from the queue's count of dead letters would be wrong once another message has died meanwhile, since it wouldn't say *which* were stored.

**Tests.** `DeadLettersOnceTest`, and `LetterHistory` in every random schedule.

**Cost.** One more commit for each batch of letters, and new fields from cluster version 4. While a batch is in doubt, the queue's other letters wait.

**What is left.** The same batch can't be made again if one of its messages is trimmed or cleaned away while it is in doubt, or the topic is changed. Its other letters may then be written twice. So may one whose first try arrives
after its second has been refused for lack of room.

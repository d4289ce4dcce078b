# librdkafka keeps a dead leader for look-ups by time
<!-- index: Fetches and metadata | a consumer's look-ups failed for minutes without asking any node; the client's defect -->

**Found by** an independent test of the commands. Under faults, a consumer that only called `offsets_for_times` got no answer for nearly four minutes, while a new one did.

**Cause.** In librdkafka 2.14. A Metadata reply that leaves out a dead node makes it forget the node, but not that the node leads the partition. Each look-up then fails with `_UNKNOWN_PARTITION`,
and its debug log shows no request: 252 calls in a row in one run. It recovers once some reply lists that node again, which then answers `NOT_LEADER_OR_FOLLOWER`. An idle consumer asks every five minutes.
A consumer that is assigned the topic recovered at once.

**A wrong guess** was that `NOT_LEADER_OR_FOLLOWER` leaves its cache as it is. After a move, one look-up fails and the next works.

**Not changed.** Listing dead nodes would spare this client, but send every admin client to them. Kafka leaves them out too, though this wasn't tried there. `docs/use/clients.md` gives the remedy.

# Embedding Kafka's group coordinator
<!-- index: Clients, groups and tenants | where Kafka's library assumes Kafka's broker -->

The library assumes Kafka's broker around it. These are the places where that mattered. Except where a figure is given,
they were found by reading the library, and not by a failure.

**It can serve a half-loaded shard.** When a load ends, the library marks as active whichever load of that shard is
current. After elect, resign, elect, the first load's end would open the second while it was still reading, and an
OffsetFetch would come back low. So we read the journal before telling the library of the election, and its loader
replays from memory before it returns. For the same reason each election's log waits in a queue: the library names
shards only by number, and a write from the old state must not reach the new log.

**It trusts that it still leads.** Reads come from memory. Every answer that isn't backed by its own committed write now
waits for `LedJournal.confirm`, errors included, since a stale "unknown member" makes a consumer drop its partitions.
Successful heartbeats that change nothing are let through: they are most of the traffic, and are harmless when stale.

**Its appends are synchronous, and ours aren't.** By the time a write fails, the library has built on it. Each append
names its offset, so later ones fail too, and the shard is read again once they all have their outcomes.

**Waiting reorders commits.** The first plan held a commit for a topic that this node hadn't heard of until the catalog
was synced. A later commit on the same connection would not wait, and would be undone by the earlier one. Such a
partition is now refused with an error that clients retry. Commits during a load are refused for the same reason.
At first so was everything else, until the client tests showed kafkajs restarting its consumer when a JoinGroup met a
load. Joins, syncs and offset fetches now wait up to 2 s for it.

**Cost.** The library starts only once the groups' topic exists, but then on every node: its start took 510 to 630 ms
with 30,000 topics (two runs, in-memory broker), which is too much to add to a failover. Its view of those topics took
6 to 11 MB. Its buffer for each shard is cut from 512 KiB to 32 KiB by telling it of a small batch limit, which it
treats as a target.

**Refusing transactions.** No one error code serves all clients. librdkafka retries anything but an authorisation
failure, and Java drops the message of that one. The request's version tells them apart.

## The rules in 0.4.0

Kafka's own coordinator library runs the groups, which are hashed to the 1,021 partitions of an internal topic, its shards. A cluster from 27be2b82 keeps its 61.
A shard that was never written costs nothing until its first request, which opens it (`Shards`).
The node that leads a shard's journal loads the shard in two passes. The first builds an index of the live records and
weighs each group (`ShardIndex`), and the second gives the library the groups that fit (`ShardLoader`). Values are in
memory only once, in the library: compaction reads the live records from the log, and appends them again. Before the
library acts on a request, `Admission` checks what it would add against the tenant's quotas and the node's budget.

A commit that repeats the stored offsets is checked by the library as usual, but written only once an hour (`OffsetLeases`). With no
write to prove that this node still coordinates the group, the answer waits until the journal's followers have confirmed that. So does every heartbeat.

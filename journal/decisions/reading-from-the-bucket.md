# Reading from the bucket
<!-- index: Storage | reads run apart from their fetches, and caches hold decoded nodes in the heap -->

**Problem.** Evicted messages must be served without a skip or a wrong byte, at 100 MB/s for one consumer with 50 ms a GET, and a slow bucket must delay no fresh read.

## Choices
- **A read runs apart from its fetch** (`DetachedReads`). A fetch waited for all its reads, so one cold partition would have held up the fresh ones beside it.
  Keeping the read on the fetch session was rejected, since librdkafka has no sessions. A short timeout was rejected, since it would delay every fresh read in an outage.
  A result that nobody claims leaves a mark, and the next fetch there waits in the ordinary way. Otherwise a slow consumer with one busy partition would starve.
- **Earlier pieces always count as cold.** Only their own replicas know what they have evicted.
- **Only the replica that has the map reads ahead.** The leader's stretches by byte get an empty answer for evicted offsets, since they arrive out of order and would each begin a stream.
- **No cache on disk.** The plan had one. A miss costs one GET, as the messages do, and 12 MiB of decoded nodes held look-ups in a map of 1.35 million extents to three GETs.
- **Retention stops at an extent or block** if that keeps under half of what its schedule tolerates. Always stopping there would leave a topic with a short retention due again at once.

## Numbers
In rounds of GETs, from `TierReaderTest`: a hot backlog comes at over 15 blocks a round, and a week of 2,016 unmerged extents takes 2 rounds to its first message and under 100 in all.
A first version of that test, with blocks of 4 KiB, gave only 7 to 13 blocks a round. Its cache of the map was scaled down too, to less than one leaf.

## What failed
A fetch that outwaited its download was first answered with no records and no error. `bin/faults --bucket` caught that as an empty read that wasn't true, so it now gets `KAFKA_STORAGE_ERROR`.

## The rules in 0.4.0

- A consumer is read ahead of by four times what it has taken so far: up to 24 MiB with a heap of 1 GiB, or 32 objects. Consumers at one place share downloads.
- Tenants take turns at 64 requests for each node. Downloads and caches take an eighth of the heap, of which the map has 12 MiB at most.
- When many partitions are read at once, they take turns, and each gets its first records before others are read ahead. A long poll waits up to 5 s for its turn, and only then gets `KAFKA_STORAGE_ERROR`, which clients retry.
- Searches by time or epoch, and DeleteRecords, are exact in both tiers. Retention may keep a 64th of its time or a 32nd of its size more, to spare a download.

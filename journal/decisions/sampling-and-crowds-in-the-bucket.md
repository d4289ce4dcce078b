# Samples, smaller manifests, and crowds of sparse readers
<!-- index: Storage | four random blocks every ten minutes, deflated manifests, and first records before read-ahead -->

## Samples
Nothing read an object after its eviction, unless an operator spent five hours on `quire tier verify`. Each leader now descends its map at random, and reads four blocks.

- A walk in order would reach every block in the end, but that is years at a rate that costs nothing, and a fault in recent objects would be met last.
- A damaged block is looked up again by its offset in each round. Passes forget what is unreadable after six hours, and no listing shows a flipped bit, so the warning would have ended by itself.

## Manifests
A manifest took 325 bytes a partition, mostly zeros and repeats. Columns of differences would have been a second encoding of pieces, to keep for good. Deflating it at the fastest level is a few lines. It took 5,000 pieces with random sizes and times, and no producers' rows, from 126 to 31 bytes each. A real cluster's manifests weren't measured, and the aim of a tenth is missed.
The catalog isn't deflated, since it is encrypted and holds logins beside names that tenants choose.

## Crowds
When 3,000 sparse partitions were read at once, the last had its first record after 20 s. Each read asked for up to 32 extents before the next read began, and reserved 1 MiB of the 24 for results.
Every fetch that waited over 500 ms got `KAFKA_STORAGE_ERROR`, and its client asked for new metadata.

- Readers that wait share the node's 64 requests, and don't read ahead when that leaves them one each.
- While reads wait for memory, each reserves 256 KiB at most.
- A long poll waits up to 5 s while other reads are getting their batches. In an outage none is, so it still waits 500 ms.

In `TierReaderTest`, 3,000 partitions of 20 extents are read 96 at a time. The last has its first batch after 62 rounds of GETs, or 882 if each reader may have 32 extents.
That test first began all the reads together, and passed without the change, in 54 rounds: the queue of downloads was fair already. The harm came from read-ahead that ran before later reads were let in.
The other two changes weren't measured by themselves.

Real clients then showed that it still wasn't fair. `benchmarks/bucket-speed crowd`, one run each, on four cores a node:

| | first record: median; last, s | all, s | error replies |
|---|---|--:|--:|
| With the above | 1.5; **12.0** | 17.6 | **2,456** |
| With the two below | 1.8; 3.3 | 19.7 | 0 |

- `FairQueue` puts a newcomer first, and forgets a tenant that has nothing waiting. Hundreds of tenants that came back with one read at a time were newcomers for ever, and passed those with five.
  In the two queues for the bucket, a newcomer now pays before its turn. Remembering what each has had would be exact, but needs a table of idle tenants. The test above had no such tenants, since it read each partition once.
- A crowd's first reads wait for connections and the map, so after 500 ms nothing seemed to be moving. The first read after a rest now counts as movement for 2 s, unless the last one failed.

The two weren't timed apart. We take the first for the cause of the late records, and the second for most of the errors.

Joining neighbours' GETs would cut the total time too. It wasn't built. Aligned chunks in a cache would download up to 16 times the bytes when readers come in random order.

## The rules in 0.4.0

Every ten minutes each leader draws a leaf of its map at random, and reads back a block from each of four extents in it (`Sampler`). It goes on checking up to four damaged blocks in each round, so their warning stays until they are mended or deleted.
A block also counts as damaged if the bucket refuses it in three rounds running while it serves other requests, since a store that finds the damage itself may only hang up.
With 300 journals that is 170,000 blocks a day. It finds a store that damages one block in a thousand within minutes, but seldom a single damaged block. That takes `quire tier verify`.

# Millions of partitions on one node
<!-- index: Storage | What stopped a node for seconds at millions of partitions: whole checkpoints, starting, and passes that all journals make at once -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

With five million partitions on three nodes, a journal has 170,000, and a pass over one takes 50 to 250 ms. That is bearable. What isn't is that all thirty journals need
theirs at the same moment, since they fill up, start and reach the hour together. A node that is silent for 1.5 s is fenced. `benchmarks/scale` and a profiler found these, but for those marked as read.

| what | how I knew | now |
|---|---|---|
| A whole checkpoint encoded every state in one turn, into one frame, and a file over 2 GiB couldn't be read again | Read: about 200 bytes a partition | Made gradually; see below |
| A starting node decoded its catalog, and had features go through all its partitions, in one turn | At a million, both restarted nodes were fenced 2 s after they had registered | The maintenance thread decodes, and replicas are hosted 100,000 partitions to a tick. No fencing at 1.6 million |
| A full table of producers was gone through again for each 2,000 partitions' rows that it had to lose | At 1.6 million in 4 GiB, the engine answered after 835 ms, and 70% of its busiest seconds were there | The choice is kept until it is used up, and a `PassBudget` spaces the passes |
| Each new leader went through its producers, to look for sealed pieces with too many | About 170 ms for ten journals at 1.6 million | Replicas note that as they apply each seal |
| The end of a billing hour, and a new default for retention | Read | A `PassBudget` each |
| Ledgers found a payer in a tree | A third of the engine's busiest seconds, with 160,000 tenants | A hash table |
| Fetch sessions had room for 1.3 million partitions at most, and 0.9 million in 4 GiB | The generator once needed 392 s to find four million leaders in 4 GiB. Each node led 1.3 million, so sessions must have been refused, and fetches repeated whole. I didn't repeat that run | The room follows the heap, and the node warns. Five million took 12 s in 12 GiB |

## Whole checkpoints

1. **A state for each of the engine's tasks, by way of another thread.** I expected the engine to read its sockets between tasks. Netty looks at the clock only once in 64 tasks, so it needn't. A node was still
   fenced on the way to five million, though the producers' table may have been the cause.
2. **A state for each tick.** The engine breathes, but no checkpoint ends for the seconds that this and the writing take. At 100 MB/s, the log reaches its bound meanwhile and writes wait. All the states are in memory at once, too.
   It stays for when the old pair is damaged, or the disk is tight.
3. **Ordinary checkpoints carry the states over**, about 1 MiB each, into a new pair that counts for nothing until it has a complete frame. Chosen. It needs no renaming, and recovery already passed over an unfinished pair.
   A crash meanwhile costs the next run a checkpoint of the second kind.

I also considered merging the old file's frames on the storage thread, which would cost the engine nothing. It needs a sound old file, and decodes every state as well as encoding it.

## A starting node was demoted

It happened 8 s after the node had registered, in both runs at five million, and at one million on a busy machine. I had guessed that its engine was too busy to answer probes. In fact leaders count a follower as out of
reach while it doesn't answer their entries, and a node can't until it has decoded its catalog and taken on that replica. The controller excused a new node for a fixed 6 + 2 s.
Now that time runs from the node's last word that it is loading, and its own slowness isn't judged meanwhile, unless it leads. `LargeStartTest` has both stages. The five million haven't been run since.

## What a million partitions cost thirty nodes

One run of each at 600,000 msgs/s on 20 cores, 40 s into the load: `bin/compare --runs 1 --case quire:1000000 -- --tenants 100000 --touch-all --rate 600000 --ramp 15s --warmup 25s --duration 24s`.
Both were over the limits, and the smaller, whose code was colder, fell seconds behind. So only the shares say anything.

| | 1,000 | 1,000,000 |
|---|--:|--:|
| Storage threads, cores | 1.67 | 3.18 |
| Collectors' threads | under 0.2 | 0.95 |
| Maintenance threads | 0.11 | 0.53 |
| The generator's workers | 3.5 | 3.9 |
| `Reclaimer`, of the nodes' samples | 7% | 16% |
| Time in pauses | 0.3% | 1.0%, with remarks of 49 ms |

I had suspected fetch sessions, checkpoints and the generator, and none of them stood out. Surveys did. While hot data keeps dying, some dead bytes are always still to be found, so each segment was surveyed twice a second
and each sorted file every 8 s, for ever. A survey looks up each batch's partition, which misses the caches once there are many.

Now files in which nothing dies skip far more turns, unless the sorted files alone seem to hold more than is retained. The price is that a segment's death is found up to 1.5 s later, and a few deaths in a sorted file up to two minutes later.
With 100,000 partitions on each of three nodes, on a busy machine, one run each, `Reclaimer` fell from 26% of the samples to 10%, and the storage threads from 0.25 cores to 0.18.
I decided against counting deaths for each replica: it would end these surveys in a benchmark, but in a week-old cluster every journal has deaths all the time.

## What the last runs left open

- **A stock Java producer got no metadata for 60 s** after the controller was killed at five million. The same kill passed at 1 and 1.6 million. A second run at five million was stopped just before that kill.
  Reading found no wrong answer. A starting node turns clients away, and one that can't confirm its catalog says `LEADER_NOT_AVAILABLE`, which the client would have given as its exception's cause. There was no cause, so
  the client had probably gone back to its bootstrap list, which empties its cache, and had no answer afterwards. My guess that the generator's unread replies held up that answer looks wrong: small replies and
  requests don't wait for that memory. `QUIRE_LIBRARY_LOG=info` would have the producer say what it did.
- **A million partitions sustained about 0.75 of a thousand's rate** on 30 nodes, before the surveys were thinned. That should give back about 6% of the cores, which would be only just enough. The collectors and the maintenance threads come next.
  On three nodes, drafting checkpoints took 14% of the engine while every write went to another partition, two thirds of it for the bills.
- **In the second run at five million**, the longest pause of a JVM was 660 ms, probably the restarted node's, an engine took 516 ms to answer, and writes waited up to 1.9 s while the node's journals came back.
- **Seven of 100 nodes were fenced at once**, and were back within 0.3 s. They shared 26 cores.

## Not done

- **200 bytes for a written partition.** `Partition` is 120, its place in the map 24, its row in the bills 56, and an idempotent producer's row about 125 for a day. A tenant adds about 2 KB on a controller that holds it, in the
  catalog's two copies, about four ledgers and an account. Getting to 200 means arrays of numbers in place of objects in three features, and other threads read `Partition` without locks.
- Forgetting the only producer of a partition costs more heap than keeping it, since its archive is a partition too.
- A backup lists a journal's pieces in one turn, and a replica that is far behind gets a journal's state in one.
- Rehoming's batch now grows with the cluster, to 4,000. It can't grow without bound, since every node is sent every route: 4,000 routes twice a second are about 100 MB/s to 300 nodes.

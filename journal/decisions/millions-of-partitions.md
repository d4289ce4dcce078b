# Millions of partitions on one node
<!-- index: Storage | What stopped a node for seconds at millions of partitions: whole checkpoints, starting, and passes that all journals make at once -->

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

## What the last runs left open

- **A stock Java producer got no metadata for 60 s** after the controller was killed at five million. Its exception had no error of the topic's as a cause. The same kill passed at 1 and 1.6 million. My guess, untested: the producer knew only two nodes,
  lost both connections, and went back to its bootstrap list, which empties its cache. Its `send` then blocked one of the generator's loops, whose unread replies and half-sent requests held the nodes' memory, so that the answer couldn't come.
  Thread dumps of the generator, and `quire_client_paused_connections`, would tell.
- **The restarted node was demoted** 8 s after it had registered, as unable to exchange data. It was probably still hosting its replicas, a large one in every tick.
- **A million partitions sustain about 0.75 of a thousand's rate** on 30 nodes. Quiet writes' p99 was 27 to 46 ms from 250,000 to 490,000 msgs/s, against 16 to 21, so it meets the limit of 50 sooner. I haven't profiled that.
  On three nodes, drafting checkpoints took 14% of the engine while every write went to another partition, two thirds of it for the bills.
- **Seven of 100 nodes were fenced at once**, and were back within 0.3 s. They shared 26 cores.

## Not done

- **200 bytes for a written partition.** `Partition` is 120, its place in the map 24, its row in the bills 56, and an idempotent producer's row about 125 for a day. A tenant adds about 2 KB on a controller that holds it, in the
  catalog's two copies, about four ledgers and an account. Getting to 200 means arrays of numbers in place of objects in three features, and other threads read `Partition` without locks.
- Forgetting the only producer of a partition costs more heap than keeping it, since its archive is a partition too.
- A backup lists a journal's pieces in one turn, and a replica that is far behind gets a journal's state in one.
- Rehoming's batch now grows with the cluster, to 4,000. It can't grow without bound, since every node is sent every route: 4,000 routes twice a second are about 100 MB/s to 300 nodes.

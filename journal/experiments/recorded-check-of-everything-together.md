# A recorded check of every feature together
<!-- index: Reviews and checks | No loss or wrong answer in 118 faults; the door's memory grew, and healthy disks were called damaged -->

A model that wrote none of the product recorded what clients sent and got back, and checked that against the promises. These four runs were rehearsals for one of 30 minutes.

Five nodes ran in three zones, with TLS, a front door, and a bucket that was paused or killed about every 40 s. To [the earlier check's](recorded-check-of-transactions-bills-and-zones.md) clients were added:

- two tenants with the same short names, and a third whose name was reused every few seconds;
- an ACL and a login that were given and taken away in turn, and tried at every node;
- a hot set that kept changing, and that only the cluster moved;
- two tenants that pressed on their quotas, and whose billed reads and requests were compared with what they received;
- a tenant that flooded, sent 6 MB messages, hoarded connections, topics and groups, left fetches unread and sent garbage.

Two nodes weren't restarted until the last minutes, since a restart hides a leak. Each run ended with a rolling restart, the door's death and every node's death.
The disks were in memory. The six cores were saturated, and two were shared with other work, so the times say little.

## Runs

| seed | commit | minutes | faults | heap | longest wait of a default producer in one node's fault |
|---|---|---|---|---|---|
| 94101 | 4ecd9dfd | 12 | 16 | 768 MB | Over 20 s, after a pause of the controller; 15 s in a rolling restart |
| 94102 | 227e807f | 14 | 34 | 768 MB | Under 10 s, but for a split of two nodes from three |
| 94103 | be02776f | 12 | 37 | 768 MB | The same |
| 94104 | 1b7c7516 | 13 | 31 | 320 MB | Over 10 s with a slow node, in a rolling restart and in that split |

No run lost a message or showed a wrong answer. Namespaces, ACLs, compaction, queues, transactions and bills held, within the known issues.

## What was found

1. **`quire door run` grew from about 260 MB to 600 MB** in every run. Its JVM had no limit on its heap.
2. **Healthy disks were called damaged.** After all nodes were killed, some whose disks no fault had touched logged "was damaged, and has been replaced. Check the disk", for up to seven files. The cause wasn't traced.
3. **The live heap hadn't levelled off.** It grew from about 45 MB to between 55 and 74 MB. The classes that could be attributed belong to bounded caches. The growth in arrays of longs is probably the table of producers, but that is a guess.
   Open files were level, and no disk passed 221 MB.
4. **Starvation alone reordered 203 messages of default librdkafka** (94101). With no fault, the busiest node was demoted because it couldn't exchange data, and its 21 journals moved. Every rolling restart reordered some too, as documented.
5. **A retry to a compacted topic was confirmed without its offset**, 3 s after it was sent (94104).
6. A node once took S3Proxy's temporary file for another cluster's mark on the prefix, to judge by its name. It recovered.

The client's own tries are now recorded. In all 248 cases of an acceptance that was refused and yet took effect, the client had sent it again. OffsetFetch's errors are recorded too, and faults are aimed by the current controllers.

## Mistakes in the check

| seed | alarm | cause |
|---|---|---|
| 94101 | A consumer was stuck | The runner blocked, and so left the bucket paused for 83 s. Other consumers got the same offsets within seconds of its return. It no longer blocks |
| 94101 | TLS sessions leak | They levelled off in later runs |
| 94102 | A disk keeps growing | It swings between 60 and 220 MB, and faults had emptied it three times. The record is too short to rule out a trend |
| 94103 | Threads keep growing | A node gained 20 once, on becoming a controller |
| 94104 | A key's last value was lost | The client had deleted it, but the checker skipped that tombstone, which had no offset. It now counts |

After the first run, uploads went from every 3 s to every 10 s, to save CPU. The checkers found all of 72 wrong answers that were planted in the first record. Nobody else has reviewed the changed checks.

## Not checked

Power cuts, full disks, retention and erasure, two bad disks, restores, upgrades, growth, strangers and the console.

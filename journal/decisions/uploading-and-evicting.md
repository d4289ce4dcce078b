# Uploading, evicting and deleting in the bucket
<!-- index: Storage | one local start for all replicas, a map without overlaps, and a queue of retired objects inside the map -->

**Problem.** The formats of objects and runs existed, but nothing wrote them. A node takes in 13 TB a day at the target, and a rebuild at the default
retention would have taken 15 days. No replica may hold a row for every object, and no step may lose a message if it fails halfway.
The options below were weighed on paper unless they have a measured figure.

## Short rebuilds
| option | an emptied node copies | cost |
|---|--:|---|
| Copy the local hour | 540 GB, 86 minutes at the default limit | |
| Each replica has its own local starts | about 2 GB | Copy sources must tell "tiered" from "missing". Bytes go without a committed entry or a check, and a rebuilt leader can't upload a lost object again |
| **The leader evicts early for all** | about 2 GB, plus the last 10 s | The other two replicas lose their local hour too |

The third needs nothing new in copying: a source already passes over what has been trimmed since. With the bucket down it falls back to a full copy by itself.
At first the empty replica began to copy at once, and got 1.0 of 3.4 MB before the eviction committed. It now asks for the state again for up to 2 s, and copies under 1%.
The first rule for "far enough behind" went by the time of the follower's last entry, by which any restart in an idle journal would have evicted its hour. It goes by bytes uploaded.

## Replacing extents
The plan had an entry that replaces extents, with newer runs shadowing older ones. Every look-up would have had to ask all runs and resolve overlaps.
But a hot journal's map for a week is 5.2 MB, against up to 4 GiB that a pass copies. So a pass writes the whole map again, extents never overlap,
and one entry that names the map's version does all replacing.

The plan also had a second section with objects' sizes. Keeping dead extents until their object goes gives the sizes, and tells which objects hold a deleted topic.

## Retired objects
Backups hold a retired object for twelve hours, and deleting a hot topic retires 86,400 at once. Names in the state would have been 3 MB a replica, or, capped at 16,384,
60 hours of waiting. They are rows of a made-up piece in the map instead, numbered like offsets. The state holds only when each stretch of numbers was retired.

## Unclear commits
An append can time out and still commit. Instead of handling that in each job, `LeaderTerm.commit` waits until the entry is applied or the leadership ends.
With that, and objects counting only in their own epoch, an orphan is known by proof, and the plan's rule that it be a day old isn't needed.

## What went wrong
- **Dead bytes were estimated by offsets.** After a deletion of records in the middle of a batch, a small journal rewrote the same object at every pass, for ever.
  The schedules' check that an idle cluster is silent found it. They are now counted in bytes.
- **The guard against dropping a retained extent** assumed one copy for each. A copy can be split between two objects, so 12 of the first 125 schedules refused to finish a pass.
- **A rebuilt map can list an upload that is still under way.** Committing that upload afterwards put an overlap into the map. A planted bug led there. Such uploads are now given up.
- **A job kept its slot while it waited for its commit**, so one journal without a quorum would have stopped eviction in its whole node.
- **Rewriting from a tenth dead** gave 1.30 times the live bytes when half of each object expired early. From a sixteenth it gives 1.24. The plan's "under half live" allows 2.
- **One buffer for each block** had the collector copy every object in flight: young pauses averaged 47 ms on crowded cores, and took 0.16 cores at 100,000 messages a second.
  In slabs of 8 MiB, which G1 doesn't move, they took 0.02. The second run had more cores and larger regions too, so the slabs' own share wasn't isolated.
  A pool of buffers was rejected: a PUT that has passed its deadline may still be reading one.
- **A partition that is hot for an hour a day** goes home daily if the longest wait is 17 hours, until it has 58 pieces and can't be balanced. With waits of up to eleven days it stops at 24.

## Cost on real nodes
Three nodes on three cores each, S3Proxy over HTTP, 100,000 messages a second, 30 s for both times, one run each on a shared machine:

| | CPU a message | quiet acknowledgement, p50; p99 |
|---|--:|--:|
| No bucket | 29.6 µs | 1.44; 6.3 ms |
| Bucket | 34.9 µs | 1.63; 14.0 ms |

In a profile, the S3 client's threads took 221 samples, of which 62 were MD5 and SHA-256, and reading and encoding took 33. The p99 misses the aim of 1.25 times.

`benchmarks/storage.py`, with 6,000 partitions and 30,000 messages a second, on six crowded cores:

| | result |
|---|---|
| An emptied node, with 2 GB tiered and local | Ready in 22.6 s. It copied 323 MB; the load's own topics keep 300 MB untiered |
| Recovery after a kill, with 30 MB and with 5 GB of history | 265 and 213 ms; 301 and 285 ms. The disks held 38 and 44 MB |
| Failover, likewise | 828 and 260 ms; 432 and 362 ms |

## Not built
- Reading a whole object before its eviction. It would double the traffic to the bucket.
- Leaving the erasure of local files to eviction. Erasing in place has made that cheap already.

## The rules in 0.4.0

The leader finds the extents that are old enough through the map, 256 objects to a round. It reads the last frame of each proven object, which shows that it is neither gone nor cut short.
An object that the mark doesn't cover is read whole. **Other damage that comes after the proof isn't noticed here.**
An object that fails is not evicted, nor is anything behind it in the same piece, however full the disks are. The leader also checks that nobody has taken the prefix over. It then commits the new local starts, and each store frees the space as after a trim.

The journal also keeps the last leader epoch and the highest timestamp of what each piece has evicted (`EvictedSpan`). So a search for an epoch's end, or by time, needs no bucket if its answer is local.

| it evicts sooner when | keeping |
|---|---|
| A replica's disk is low | Half as much in each round, down to 10 s; nothing once a disk is full |
| A replica is empty, as in a rebuild or a move, or lacks 16 objects' worth or half of what could be evicted | 10 s. The replica copies only that and what isn't tiered. An empty one waits for the eviction as long as half of the rest goes every 2 s, or a second for each GB if that is longer |

After a rebuild, consumers of those journals that are more than a few seconds behind read from the bucket, until the disks have filled again.
While the bucket is down, a rebuild copies all that is local.

A **pass** reads a journal's whole map, copies what is live out of the objects that it has chosen, and commits one new map that retires them. A node makes one at a
time, of at most 128 objects or 4 GiB. One that finds nothing to do writes nothing.
It downloads half an object's worth at once (`ExtentPrefetch`), and fills one object while two are uploaded.

| a pass | does |
|---|---|
| Once newly dead bytes are a 32nd of the live ones | Retires dead objects. If dead bytes still exceed a 16th, it rewrites the emptiest objects |
| Every six hours, besides that | Rewrites every object with a deleted topic's messages, or with those that compaction has removed |
| | Merges a quiet journal's evicted objects if their extents average under 1 MiB and are kept for two days or more. What is kept for over two weeks is merged again weekly |
| | Lists the journal's folder, to find lost objects and orphans. An orphan is retired only if it can never count. One of an epoch that the journal's history lacks is left alone until that loss has been accepted. If an orphan has evicted messages, and [the mark](../../docs/internals/tiering.md#proof) doesn't cover the map's object for them, that is read first. If it is damaged, it is mended from the orphan (`Orphans`) |

**A deleted topic's objects are retired within six hours, plus the time that it takes to rewrite them.** For a topic that was hot, that can be all of its
journal's objects. A node rewrites about 0.4 TB an hour, so with backups a day is enough for up to 2 TB.

A retired object is deleted after ten minutes, unless one of these holds it back:

- A kept backup needs it. If all its messages have expired, only the latest backup counts. They must have expired under the settings of every backup that names them, so the leader must have led,
  and seen no change of their retention, since they were written or for 13.5 hours (`RetentionHistory`). An earlier restore starts such a partition after them.
- A replica of the journal is out of sync. The grace is then twelve hours, since that replica's map counts if the other two are lost.
- A loss has been accepted anywhere in the cluster. What looks dead may then be the only copy of what was lost, so nothing is deleted until an operator runs `quire tier resume-deletion`.
- A restored cluster's predecessor wrote it, and the operator hasn't [taken that prefix over](../../docs/operate/backup.md#the-old-prefix). The first thorough pass after that sweeps up all such objects.

In a bucket with versions, a deletion adds a marker, and then lists the key's versions and erases them (`S3Deletions`). Whatever interrupts that leaves the key **hidden**.
Each thorough pass, and each deletion of old backups, lists the hidden keys in its folders, and erases those that it would delete if they were visible (`HiddenKeys`).

The periods above are the defaults. All are multiples of `bucket.upload.seconds` or parts of `bucket.local.seconds` (`Timetable`).

- A pass holds about 150 bytes for each of its journal's objects: 13 MB for a hot journal's week.
- Backups keep deleted and rewritten objects for up to thirteen hours. For that long after a change of leader, they also keep the messages from before it that expire.

| it loses | Quire |
|---|---|
| An object, before its eviction, if the proof, a sample, a listing or the eviction's GET shows it. One that it refuses three times while it serves others counts too | Uploads it again from the leader's disk |
| The latest manifest or catalog, or a backup's copy | Makes it again. Each backup looks for the copies, an hourly check for all three, and `quire tier verify` reads them |
| An object, after its eviction | Names it in `quire status`. Reads of it fail, and nothing is skipped. Put it back, or delete the records up to its end |
| A run of the map | Makes the map anew from the objects' directories, once a reader or the leader has met the loss. Of several copies it takes one that it has read whole. A partition whose objects are gone too, or whose several copies are all damaged, keeps what follows the last gap. `quire status` names it, and the journal makes no pass until those objects are back or those records deleted |

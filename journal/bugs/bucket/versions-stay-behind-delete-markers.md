# Deleted messages stay behind delete markers
<!-- index: Storage | erasure asks the bucket about versions, and sweeps hidden keys -->

**Found by** an independent test against MinIO.

**How it showed.** A deleted topic's messages could still be read by their version, for good, while `quire tier status` said "ok".
It took a restart after versioning had been suspended, or a restart after the login had been refused the calls on versions.

**Cause.** Erasure rested on two things that only a process knew: that a PUT had been given a version, and which keys had been refused.
A plain listing was meant to find forgotten keys, but it doesn't show a key behind a marker.

**Fix.**

- A deletion always lists its keys' versions, and erases them. The server's answer says whether it added markers, which MinIO does with versioning
  enabled or suspended. Only then is a listing that is denied or unknown a refusal, so a bucket that never had versioning needs no new right.
- The owner of each folder lists its hidden keys, and erases those that it has no use for: a thorough pass, the deletion of old backups, and the catalog's saver for what a take-over left.
- Each node writes and erases one key as it starts. A login that may not list versions can't see what is hidden, so nothing else would bring the warning back after a restart.

| requests | 0.3.0 | now |
|---|---|---|
| Deleting 1,000 neighbouring keys, with versions | 3,001 | 5 or 6 |
| The same without versions | 1 | 2 |
| Sweeps of one journal | none | A listing for each 1,000 objects every six hours, and two an hour while it is written |

| option | why not |
|---|---|
| Erase all that lies behind a marker, from one node | Versioning is turned on to survive somebody's mistaken deletion. This would destroy the only copy of live messages |
| Erase the versions first, and add no marker | It finds nothing that 0.3.0 has left, and a login without the rights would delete nothing |
| Ask GetBucketVersioning | It takes a third right, also of buckets that never had versions |
| Retire hidden objects, like other orphans | They would wait twelve more hours for backups that can't read them |

**Wrong guesses.** Each sweep first had a controller confirm the metadata, and the simulator found idle clusters that never fell silent. `DeletionGuard` asks only once there is something to delete.
Deleting a key that doesn't exist looked like a free test for versioning. MinIO adds no marker then, so the trial writes its key first.

**What stays.** A store that keeps versions, reports no markers and refuses to list versions can't be told from one that has none.

**Tests.** `HiddenVersionsTest`, and `S3BucketTest` with `VersionedStore`. In the simulator's schedules, the login loses its rights on versions, and
an object that the bucket loses is only hidden, which `BucketWatch` forbids erasing while a map names it. AWS's own S3 wasn't tried.

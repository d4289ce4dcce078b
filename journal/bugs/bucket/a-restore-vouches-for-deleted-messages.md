# A restore vouches for messages that were deleted later
<!-- index: Storage | backups are later than the time that they vouch for, so a restore now looks for deletions in between -->

**Found by** an independent test of the bucket. It deleted a topic, stopped the cluster and restored it. The restore stated a time 16 s before the deletion, and brought the topic back with 0 of 1,200 messages. DeleteRecords did the same.

**Cause.** The stated time was the earliest at which every backup was complete. But each backup shows its journal up to two periods later, with all that had been deleted by then.

| option | verdict |
|---|---|
| Take only manifests from before the catalog's backup | Uploads lag, so even one manifest shows deletions from after its own stated time |
| Step back to earlier backups until none shows a deletion | It silently drops other tenants' last messages. With one client that purges all the time, it never ends |
| Undo the deletions from earlier manifests | What was deleted before its upload is in no object, so the check would be needed anyway |
| **Find the deletions, name them, and let the operator choose** | Chosen. Only the operator knows whether one was a mistake |

**Fix.** `RestorePlanner` runs before anything is changed. `RemovalSearch` compares the manifests back to the stated time, so it works on 0.2.0's backups too. A first guess judged expiry by a piece's oldest
retained message. That hides DeleteRecords in any topic old enough to expire, so the earlier manifest's map gives the removed messages' age. New manifests also record when each topic last lost messages.

**Cost.** A restore reads each journal's map and lists its objects. In a cluster where somebody deletes in every ten minutes, it needs `--accept-missing`.

An independent test of this fix found that any `retention.bytes` excused deletions from a compacted topic, or from 0.2.0's backups. The limit now excuses only a partition that is at it.

That record is only in memory, so 0.2.0's manifests and those of a restarted leader lack it. Two things then passed unseen:

- **A topic that was made and deleted between two backups.** Its number is missing from the next backup of the catalog, so the restore now states the time of the one before. Naming it was rejected: in 0.2.0's backups a change
  of controller leaves out numbers too, and would stop restores for nothing. New backups list the numbers that were skipped.
- **A small DeleteRecords near a size limit.** Manifests now give the unsaved bytes of every topic that has such a limit.

**What it can't see.** Backups of cluster version 1 don't say how much a topic held beyond its uploads. A DeleteRecords of what the size limit would have taken within about two uploads leaves the same bytes there as
that limit does. At first both were let through. [Now both are named](a-restore-took-doubt-for-expiry.md).

**Test.** `RestorePlanTest`, whose seeded case mixes deletions, cleanings, moves, restarts and wrong clocks. In 250 seeds nothing was missing unnamed. Without the search, 8 of its 40 seeds fail. One showed that `--as-of` among wrong clocks can fall on both
sides of a compacted partition's move, which the plan names too.

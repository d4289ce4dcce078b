# Expired objects and backups
<!-- index: Storage | a class for three hours, and only the latest backup holds what has expired -->

**Problem.** With 70% of the bytes kept for an hour, 25% for a day and 5% for a week, the bucket held 3.1 times the unexpired bytes. An hour and a day shared objects, which were all rewritten, and backups held every retired object for thirteen hours.

## Choices
- **A class for three hours.** The bounds are also taken as multiples of the period of uploads, so that short tests meet them. Using only the multiples was wrong: with a period of 1 s, a week shared objects with for ever.
- **An object whose messages have all expired waits only for the next backup.** So the latest backup is always whole, and a restore from an earlier one knows a journal time by which the object had gone: that of the latest.
- **Its row among the retirements says so.** A second queue would have needed new state and entries. Deleting twice needs none.
- **A restore starts the piece after the last expired extent that is gone,** with the cut that damaged compacted topics get. Advancing the restored journal's clock instead would also have expired a deleted topic that the operator wants back.
- **The leader must have seen the retention unchanged** since the messages were written. A lowered retention is a deletion, which backups must be able to undo. Reading the 144 kept catalogs would tell exactly, but costs far more than holding a new leader's first hour.

## What failed
The first version compared the node's own uptime with the messages' age in journal time. A journal's clock stands still while it has no leader, so after a full restart a lowered retention passed for an old one. `ExpiryAndBackupsTest` caught that, and the leader's term now bounds it.

## Numbers
Stored over unexpired bytes, at the worst moment from the second to the eighth day, simulated (`TieringAtScaleTest`).

| | ratio |
|---|--:|
| Neither change | 3.42 |
| Only the class for three hours | 2.45 |
| Only letting expired objects go | 3.42, since no shared object expires whole |
| Both | 1.05 |

No real cluster has been measured.

A metadata snapshot can hide a retention that was raised and lowered again. A restore to a time between the two then names the topic as having lost objects.

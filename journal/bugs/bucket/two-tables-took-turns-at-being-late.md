# Two compacted partitions took turns at being late for a backup
<!-- index: Storage | a journal's backups failed for as long as both were written and cleaned; both now wait for a whole backup -->

**Seen.** One of the simulator's schedules, among seeds 20500001 to 20500400 and those with a bucket of 20600001 to 20601000. Sixty seconds after its faults had ended, a journal still hadn't deleted its retired objects.
It was seed 20600813, on `e0449e0d` with [two changes to reads](../reads/consumers-that-stayed-behind.md). Without them the seed takes another course, and passes.

**Cause, as far as it was traced.** The journal had made no backup in that time. Two of its partitions had been made compacted, with lags of milliseconds, and were written throughout.
Each try ended with "piece N is still being copied", for one and then the other. `PartialManifest` says that when a late partition can't stay as the previous backup has it. So a backup needs both copies at once, and a cleaning undid one each time:

- `LateCopies` stops holding a partition's cleaning once its copy is finished, though no backup was written.
- A late partition that got no turn, since the smaller goes first, counts as not gaining, and is cleaned.
- A held partition's generation also changed at times, which wasn't traced.

An independent test then showed it on real nodes, with tables of 30 and 40 MB, uploads every 5 s and PUTs of 4 MB/s. No backup was whole for two minutes, and a restore lost the larger table's last 113 s.

**Fix.** `LateCopies` holds the cleaning of every partition that has been late until a backup is whole, and judges the pace of all of them together. So one that is finished, or has had no turn, stays held.
It lets go while the missing bytes grow, while the bucket fails, and while the leader's disk is short of space.

**Tests.** `BackupAgeTest.twoBusyTables…` failed without the fix, and `LateCopiesTest` has the turns.

**Cost.** A late table is cleaned only once for each whole backup.

**What stays.** A cleaning replaces a whole table, so a backup can't be fresher than the time that copying it takes. At 80 MB/s, that passes ten minutes at about 25 GB in one journal. [The node then reports it](a-late-backup-passed-for-healthy.md).

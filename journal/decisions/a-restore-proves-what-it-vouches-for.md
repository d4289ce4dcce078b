# A restore proves what it vouches for
<!-- index: Storage | objects must cover each piece, and pieces each partition; whatever can't be shown is named -->

**Problem.** A restore vouched for everything unless it met an error that somebody had thought of. Six earlier bugs had each added such an error, and an independent test found two more:
[a lost run](../bugs/bucket/a-restore-vouched-for-what-a-lost-run-lists.md) and [a moved table](../bugs/bucket/a-restore-lost-a-moved-table-to-one-damaged-backup.md). No test had ever restored from a bucket with several things wrong.

**Decision.** The plan starts from the offsets, and asks what shows each to be there. [Tiering](../../docs/internals/tiering.md#backups) lists the three steps.

| option | verdict |
|---|---|
| Refuse whenever a run is lost | A run can be made anew from the objects, so that would name whole journals for nothing |
| With a run lost, use the other runs and read only the unlisted objects' directories | The restored journal drops its whole map. An object whose directory is damaged is then lost, though a sound run lists it |
| **With a run lost, go by the directories alone, and chain extents exactly** | Chosen. It is what `MapRebuild` will do |
| Read every object back | Hundreds of terabytes before the first client is served. The listing's sizes show an object that is cut short for nothing, and `quire tier verify` finds a wrong bit. The command now says so |
| Step back to earlier manifests until they fit | It silently drops other tenants' last messages. The refusal suggests the `--as-of` that does it |
| Have `quire tier verify` make a whole plan | On a running cluster the manifests change while they are read, so it would report gaps that never were. Each leader proves its own latest manifest. The pieces then fit unless a manifest is lost, which its leader reports |

## The test

`RestoreProofTest` writes, cleans, moves, deletes and restarts. It then removes, cuts short or flips a bit in random sets of objects, or follows the runbook's copying and cuts it at a random key.
Every acknowledged message from before the stated time must be read back, unless its topic is named. Only for a flipped bit in an ordinary topic may `quire tier verify` do the naming.

| build | seeds | failed |
|---|--:|--:|
| Coverage, and each listed piece held | 300 | 2 |
| And no later piece in an earlier manifest | 1,000 | 0 |
| With the first bug put back | 300 | 18 |
| With the second | 300 | 7 |

**A wrong guess** was that a partition's highest piece in the chosen manifests is its latest. A later one may have been dropped by then, and only earlier manifests show it.
Another was that any piece which a journal has dropped may be a sealed piece's unseen successor. Seed 113 of `RestorePlanTest` then named a sound table, so a drop counts only in a journal where no manifest shows the partition.

Once other changes had shifted its timing, seed 34 deleted a topic whose every backup of the catalog was damaged. With no catalog from the stated time, and removals that aren't all listed, the plan now says that a topic may have been deleted.
And seed 620 deleted records after their journal's backup, and then moved the partition. The new journal's backup had the later start, but no manifest listed a removal, so nothing was compared. A start that two manifests disagree on now counts as one.

## What isn't proved

A manifest lists removals by topic, and a partition that was never written has no piece. So a partition could vanish unnamed if it was first written, moved, and cleaned or deleted, all between two manifests of its first journal that are left,
its new journal's later manifests are lost, and the first journal holds another partition of that topic, or [has just dropped one](../bugs/bucket/an-expiry-was-blamed-on-an-unwritten-partition.md). So could the last piece of one that moved back to a journal which had held it before. No seed has shown it, but `UnwrittenPartitionsTest` does. [A new field in the manifest](../bugs/bucket/a-partition-came-and-went-between-backups.md) has since closed it, from cluster version 4.

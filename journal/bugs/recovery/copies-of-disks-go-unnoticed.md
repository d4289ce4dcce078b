# Copies of two disks went unnoticed
<!-- index: Recovery from a loss | a node notices that its folder is a copy, and two copies wait for the third replica -->

Three copies [now wait too](../../decisions/an-outage-waits-for-every-member.md), and files' times are no longer compared.

**Found by** a reading of the known issues. If two of a journal's replicas came back from recent snapshots without `--restored`, and the third stayed down or was a copy too, the journal lost what had been acknowledged since, and used its offsets again.

**Cause.** A node judged its disk by the bytes alone, and [those can't tell](../../decisions/old-disks-wait.md).

| what could show a copy | verdict |
|---|---|
| A file's inode number | It is often used again, and some file systems change it at each mount |
| Its time of last change | `chown -R` changes it, which some schedulers run at each start. Every power cut would then need an operator |
| The device's number, or its world-wide id | They can change with a boot, or with the kernel |
| **A file's time of birth, and the volume's serial** | Chosen |

| what to do about one | verdict |
|---|---|
| Treat it as `--restored` | A cluster that is moved after a clean stop would wait, and so would one copy beside one original |
| The same, unless it has the mark of a clean stop | A copy from last month's clean stop has one too |
| **Report it, and let the election judge** | Chosen |

**Fix.** `FolderOrigin` records both facts, and the runs that the folder has seen since they last changed. A replica's report says whether it was last in sync in some other run. While a replica is away, the election needs one member that is on its original disk,
or on a copy from after that very run's clean stop. Otherwise the journal waits for that replica, or for an operator. The report's field needs cluster version 2.

**What failed.** The first version waited for an original even when all three had answered, and was undone. A cluster whose folders were all copied after a crash then needed `quire journal accept-loss --all`, though it had lost nothing.
That works on 0.2.0, and the fault `POWER_CUT_ALL_AFTER_COPY` demands it. A copy from just before a crash and one from just after it look alike, so three copies must go on.
It also struck the disks from the journal's row at first, so that putting the originals back didn't help.

An independent test then put two folders back with `rsync -ac`, and 140 offsets were used twice. The file whose birth was watched never changes, so rsync had left it alone.
A node now also looks for files in its store that were born after their last change. Watching the newest log file's birth instead would take a flushed write at each new file.

**Cost.** Two folders that are copied after a crash wait for the third node, though they have lost nothing. If its disk is gone, starting it with an empty one ends the wait.

**What it can't cover.** Three copies, or two beside an empty disk. A volume that is rolled back in place, or files that are overwritten in place or replaced singly without their times, leave nothing to see. Nor does a whole cluster, controllers included, that goes back to copies from one clean stop, since that is
also how a cluster is moved. Reading the serial was tested against a made-up tree of devices, and not against real volumes.

**Tests.** `OldDisksTest.twoDisksThatShowToBeCopies…`, `CopiedFoldersTest` and `FolderOriginTest`. `OldDisksTest.twoCopiesFromTheLastSeconds…` rolls disks back in place, and is expected to fail.

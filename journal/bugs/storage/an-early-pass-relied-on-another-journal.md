# A pass that ended early relied on another journal
<!-- index: Storage | an accepted loss could leave keys with no value; and a first cleaning was given up again and again -->

Found by reading [the fix for scarce disks](a-table-on-scarce-disks-was-never-cleaned.md), and by an independent test of it.

## Keys with no value
**How it showed.** A table had moved, and its new journal's disks were scarce. A pass ended early, and removed values that later ones in the old journal superseded. That journal then went back to an old log. In the simulator 11 of 12 keys had no value, though that log held one for each.

**Fix.** A pass relies only on successors that it copies, or that are in its own journal, where they precede its swap. What any other supersedes is a leftover. The rule for clusters with backups, which stopped such a pass altogether, is gone.

| Option | Verdict |
|---|---|
| Never end before a piece in another journal, as with backups | It also stops passes whose successors are all here |
| Rely on a successor in the same journal as the value that it supersedes | An old log of that journal has the value and lacks the successor, which is just the case above |
| Move the partition back to its surplus | That changes its leader, and scarce journals take no partitions |

A burst usually lies in a hot journal, and the partition went home a minute later, long before it was cleaned. It now stays while most of it lies uncleaned there.

## A first cleaning that never ended
**How it showed.** A table of 125 MB had 31 MB of live values, on disks of 200 MB with 48 MB free. Its first pass was given up over a dozen times.

**Cause.** Disks report their room only once it is scarce. So the pass made no plan, its own copy made the disks scarce, and it gave up. Once the copy was dropped they had ample room again. An idle journal's followers report nothing at all until the copy is written.

**Fix.** A pass that runs out leaves the room that it found to the partition's next, which plans for that.

**Tests.** `ScarceTablesTest` and `MovePolicyTest.aCompactedPartitionGoesHome…`. The copy that any disk has room for is now four of a pass's steps, which is the same 1 MiB on a node and a few kilobytes in the simulator.
So its schedules end passes early too, and its check of a swap accepts no successor in another journal.

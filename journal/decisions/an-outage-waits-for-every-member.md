# After an outage a journal waits for every member
<!-- index: Recovery from a loss | no timer says that a disk is current; `quire node lost` and `quire node trust-copies` end the waits -->

**Problem.** When all of a journal's in-sync replicas had crashed, the election gave the third 5 s, and then went on from two. If those two had been rolled back in place, acknowledged messages were lost and their offsets used again.
Three folders that were known to be copies went on too. Two `OldDisksTest` cases showed the first, and were expected to fail. An independent test of outside assumptions also found that a clock which is set back made sound folders pass for rsync's work.

[The earlier entry](old-disks-wait.md) proved that a cold start with one node down has the same bytes as two old disks, and chose to go on. The proof stands, and the choice is reversed: a timer was turning "I don't know" into "yes".

**Rule.** The election hears every member. Each has all that was committed, so one true disk among them is enough. A disk from a clean stop still speaks for the others.
Failovers don't change, since this election runs only when no member is left running.

**Cost.** If all nodes crash and one stays down, its journals wait for an operator: a tenth of them on 30 nodes, and three quarters on four. The same goes for a node that can't read the end of its log after an outage.

## Where "lost" is stored

One dead node prevents a finalisation, so the command has to work at cluster version 2.

| Option | Verdict |
|---|---|
| A new field or duty in the node's row | 0.3.0 drops the field, and stops at the duty |
| Only in the active controller's memory | A failover forgets it, and no other node could show it |
| Take the node out of the in-sync sets | Sets would fall below two, and a node that returns could no longer save a journal whose other disks are old |
| A reserved incarnation | `EraFence` reads "has an incarnation" as "has joined this era" |
| **A reserved disk number in the node's row** | Chosen. 0.3.0 sees a fenced node, and any registration overwrites the mark |

A node that was only cut off finds that its row no longer names it, and registers again. A new era clears the marks, since the node may have returned in the history that was lost.
The commands are new kinds of message, so a node sends them only to a controller whose build knows them.

If the other disks are below the journal's floor, they are struck from the row as before, but the lost node's is not. Should it turn up, the journal goes on from it with no accepted loss.

**A wrong guess.** At first a lost node's replicas were rebuilt at once. But a replaced replica can't halt a journal that went on from old disks, and can only set its log aside. So it keeps the usual grace, unless its journal has no second replica.

## Copies

If every member that answers is a known copy from a crash, the journal waits. Accepting the loss is right if the copies may be old. For a cluster that was moved after a crash it would leave gaps in all offsets, hold deletions in the bucket, and have two of three replicas set themselves aside and copy afresh.
So `quire node trust-copies` lets the operator say that they are whole. The controller keeps that in memory, for the incarnations that are running, so it can't cover a later disk.

The check for files that were born after their last change is deleted. It made two rsync'd folders wait for the third, which all folders now do. With three copies waiting, it would have stopped a cluster whose clocks were set back.
Recording the files' births at each start would need no clock, but misses a copy once the log has rolled and the checkpoints have been renewed, so it was not built.

## What remains

If every in-sync disk is rolled back in place, emptied or declared lost, within the 3 s that the floor lags, no disk holds a trace of the loss. Only a fourth copy would. `OldDisksTest.threeDisksThatAreRolledBackInPlace…` is expected to fail.

## Tests

`LostNodeTest`, `OldDisksTest`, `NodeLostTest` and `CopiedFoldersTest`. Schedules roll back two disks of any age, copy all disks, and bring back nodes that were declared lost (`DiskOutages`).
`KILL_ALL_ONE_STAYS_DOWN` and `POWER_CUT_ALL_AFTER_COPY` demanded that journals go on by themselves. They now demand the wait, give the command, and keep their limits.

`OldDisksTest.aFullDiskDoesNotKeepItOut…` had passed by a race: the node had to hear a controller within 100 ms, before another program took the last of the least reserve. Starting it a second later failed on the old election too.
It now writes enough for a reserve of 16 pieces, and still fails if the tail may not use the reserve.

## The rules in 0.4.0

A single intact disk waits for every replica, and one that was started with `--restored` doesn't count as intact. Folders that are all known to be copies from a crash (`FolderOrigin`) wait for an operator. The election takes no log
below the journal's **floor**, the committed position that leaders report and the controller records every few seconds while it
rises (`ReportedFloors`). Only the journal's replicas are told of a new floor, and those of journal 0, whose leader backs up the catalog (`CommitBroadcast`). The journal waits for an operator if no member reaches that, or if the third replica has committed more than they hold. It also stops if a replica that returns later proves as much (`LogDivergence`).

# Failures without a proven cause
<!-- index: Reviews and checks | what can still be said of twelve old ones -->

Earlier runs left twelve failures, or groups of them, that nobody had explained but by inference. Their logs and disks are gone, so no cause can be proven now. This is what the evidence allows.

## The two that touch messages

**Three misplaced messages in 29.8 million** ([the run](runs-for-rates.md#a-run-that-failed-verification)). Most likely the generator's fault, and no loss in any case: that run counted none as lost, duplicated,
reordered or corrupt, so each message was read once and in order. What is left is a promise matched to the wrong message, a gap in the offsets, or a valid offset called out of range; the verdict doesn't say which. The old
generator gave that verdict on demand, and the mended one doesn't (`InOrderTest`), while it still catches swapped promises. We tried the same conditions once more, on three nodes
and three cores: overload with waits of up to 32 s, 30 stock producers, and each node paused and then restarted. All 1,626,300 messages were verified. A heavier run before it was cut off by our time limit, and the verdict of another like it wasn't kept. These are far
smaller than the original, which has not been repeated.

**Ten messages that a consumer never got.** [A bug in fetch sessions](../bugs/reads/a-session-that-changed-its-names.md) gives just that, loses nothing, and is fixed (`SessionNamingTest`). The other candidate was a disk read that
threw, which left no trace then. It would now be logged (`BrokenReadLogTest`), and a fresh reader tells a stuck client from lost data. [The recorded runs since](the-promises-checked-again.md) have had no such case. The old one stays an inference.

## The others

| failure | verdict |
|---|---|
| [Batches that overtook each other](../decisions/fault-test.md) after a move | The gap was real, was reproduced, and [is closed](../bugs/producers/delivered-but-never-stored.md) |
| [A listing that lacked groups](../decisions/listing-groups.md) at a kill | Reproduced since, with [its cause](../bugs/groups/listing-leaves-groups-out.md) |
| A resumed controller said that its log had failed | Not seen in six pauses of 11 s, two for each of three voters. The likely cause was a watchdog that counted the pause as a stalled election, and it no longer does (`ElectionWatchdogTest`) |
| [38 s to settle after a one-way cut](reviewing-recovery.md), and twice 37 s until ready | Fits `JoinGate`, whose hold on a follower that keeps dropping out doubles up to 30 s; the simulator shows such a wait at the sixth cut. Writes went on. An inference |
| [No coordinator with three of seven nodes down](reviewing-partitions-that-move.md) | Expected if two of them were controllers, since the first group creates a topic. With the quorum intact the simulator serves them. An inference |
| [6,993 changes of in-sync sets](runs-for-restarts.md) on a disk 96% full | Fits [a disk on the edge of full](../bugs/replication/a-disk-on-the-edge-churned-in-sync-sets.md), which is fixed. An inference |
| A stall through a cut, waits of 6.3 and 12.3 s, and a node not ready in three minutes | Not explained. That node's host was taking 2.5 of its cores |
| [Up to 3.0 s to commit](failover-with-the-pool.md) after a cut of two nodes | Not explained, and within the 10 s that are promised |
| Commits seconds behind, a creation of 968 ms, and stalls beside a flood | Not explained; they are matters of speed. The first was at a load average of 85 |
| [Writes unacknowledged](figures-for-moving-partitions.md) after a machine with eight nodes was lost | Placement then [ignored hosts](../bugs/replication/copies-on-one-host.md), so journals can have lost two or three replicas, and must wait. An inference |

# A partial reset of a new group replayed added partitions
<!-- index: Consumer groups and queues | A group enrols in a topic's first partition, with the count of partitions -->

An independent test of queues grew a topic, and then gave a new `latest` group an offset in one partition. Its workers got every old job of the added ones.
It was [fixed](reset-replayed-other-partitions.md), and came back with [the fix of that fix](partition-added-after-a-reset-lost-jobs.md).

**Cause.** Whether a partition is younger than a group was guessed, by the coordinator from the partitions that had started, and by the cleaner from the first partition's queues. Nothing recorded it.

**Fix.** Before its first start or reset in a topic, a group enrols: its row in the first partition records the topic's count of partitions. `QueueStarts` has the rule, in the core, where the simulator can run it.

| where to record it | verdict |
|---|---|
| The group library's record | It has no field for it, and a partition's leader can't read it |
| The catalog | Every node would hold a row for each group and topic, and restored controllers would lose it while the queues stayed |
| A row in each partition that the reset leaves out | Not atomic, and a reset of one partition would need every leader |
| The first partition's row | **Chosen.** One entry, which moves, fails over, is backed up and is dropped with the queues |

The first count stands, even if the reset that brought it failed, since that may have taken effect in part.

**Cost.** One more commit before a start or a reset, so those wait while the first partition has no leader. Two kinds of entry and two fields of a row, from cluster version 2.
Groups from before that, and those whose record an accepted loss has taken, count as old as their topic. They can get old jobs, as on 0.2.0.

**Tests.** `ShareRequestsTest.partitionThatWasAddedBefore…`. `QueueStartsModelTest` draws resets, workers, deletions, growth, moves and failovers under compaction, and compares each start and each survivor with a model.

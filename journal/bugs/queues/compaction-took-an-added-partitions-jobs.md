# Compaction took the jobs of a partition that was added while the workers were away
<!-- index: Consumer groups and queues | An added partition reserves a queue for each group that enrolled before it -->

An independent test of the core lost 4 of 5 jobs that way, and none counted as expired.

**Cause.** An added partition gets its queue at a worker's heartbeat, and cleaning spared only the queues that it had.

**The first fix** had its leader ask the first partition's which groups had queues there, and wait if it lacked any. That had three faults.

- It didn't see a group whose reset had left out the first partition, so that group still lost jobs.
- It could only poll for the end of the wait. A review found that two of the simulator's checks had been relaxed for it: traffic at rest was excused after each question, and an added partition got 20 more minutes.
- What went after the week counted nowhere.

**Fix.** Every group now [enrols in the first partition](a-partial-reset-replayed-added-partitions.md), and one predicate says which partitions were added since, for starts and for cleaning.
The leader appends a reserved row for each such group that has none. From then on the usual rules for a queue without a worker apply, with no traffic. Both checks are as strict as before.

| option | verdict |
|---|---|
| The coordinator starts queues when a topic grows | Idle groups aren't loaded, and it would still race with the cleaner |
| Ask every partition | Each pass would cost as many questions as the topic has partitions |
| The leader starts the missing queue itself | That races with the group's deletion, and a later namesake would adopt the queue |
| The leader reserves a row, which any start replaces | **Chosen.** A namesake starts where its own order says |

**Cost.** One question for each pass over an added partition, which isn't cleaned while the first has no leader. A reservation's week begins when it is made. One that slips past its group's deletion
holds the partition's cleaning for that week, and is dropped at the next pass. Reservations need cluster version 2.

**Before the finalisation** nothing was spared at first. But only the reservation is stored, and the question isn't. So a leader asks any node whose build can answer, and doesn't clean while a listed group has no queue there.
While 0.2.0 leads the first partition it can't know, and waits too. Not cleaning any added partition until then was rejected, since most compacted topics have no queues, and an upgrade may stay unfinalised for weeks.
As in the topic's other partitions, a group without workers holds cleaning up until the finalisation, and not just for a week.

**What stays.** An independent test of this fix reset a new group at cluster version 1, leaving out the first partition. Nothing can enrol it then, so after the finalisation it is spared only from its next worker or reset on.
(At first a repeated reset didn't enrol it.) Finding it otherwise would take a question to every partition. `CompactedQueueTest.addedPartitionIsSparedBeforeTheFinalisationThough…` is expected to fail.
And 0.2.0 spares nothing in the partitions that it still leads.

**Tests.** `CompactedQueueTest.addedPartition…`, `partitionThatIsAdded…` and `reservationThatADeletion…`, and `QueueStartsModelTest`.

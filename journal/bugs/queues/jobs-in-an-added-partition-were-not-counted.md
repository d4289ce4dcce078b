# Jobs in an added partition were counted nowhere
<!-- index: Consumer groups and queues | a partition gets its queue only when a worker comes, so a scaler at zero never started one -->

**Found by** an independent test of tenants' metrics, with no fault. A queue without workers gained a partition, and seven jobs went there. The metrics, the console and `quire queue` all said that none waited. No job was lost.

**Cause.** The figures came from the partitions in which the group had a queue, and an added one gets that with the next worker.

**Fix.** All messages of a partition that was added to one of the group's topics count as waiting until then. Kafka's own tools still see only the started partitions, as they do on Kafka.

**Left.** Delayed messages there count as waiting too, though as unexamined since a second test. So do those of a partition that was added before the group began and that its first reset left out, though the group's setting may then skip them.

**Later,** a review of the known issues found that those which retention removed before the first worker came weren't counted as expired. The partition's start now counts as that, and `StartQueue` carries it into the row, from cluster version 4.
Reserving a row before each trim, as compaction does, was rejected: retention in every grown topic would wait for another journal. After an accepted loss the offsets have jumped, so nothing is counted.
`QueueFiguresTest.whatLeavesAnAddedPartition…` shows it.

**Test.** `NewTenantTest.jobsInAnAddedPartition…`.

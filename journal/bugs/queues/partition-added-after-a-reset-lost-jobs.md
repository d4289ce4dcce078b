# A partition that was added after a reset lost its jobs
<!-- index: Consumer groups and queues | A reset now starts the partitions that were added before it -->

An independent test of the core reset a new group, added partitions, wrote jobs, and only then started a worker. The added partitions started at their ends. 0.2.0 didn't do that.

**Cause.** [An earlier fix](reset-replayed-other-partitions.md) took no partition for an added one unless the group had had workers. Nothing recorded how many the topic had at the reset.

**Fix.** A topic's first reset also starts, by the group's setting, any added partitions that it doesn't name (`QueueStarts`). So an added partition that is missing later is younger than the group, and is read from its beginning.
Starting all unnamed partitions then would be simpler, but would ignore a `share.auto.offset.reset` that is set between the reset and the first worker.

**Test.** `ShareRequestsTest.partitionThatIsAddedBetween…`.

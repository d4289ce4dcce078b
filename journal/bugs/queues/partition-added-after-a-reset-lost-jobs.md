# A partition that was added after a reset lost its jobs
<!-- index: Consumer groups and queues | An added partition is read from its beginning, with or without earlier workers -->

An independent test of the core reset a new group, added partitions, wrote jobs, and only then started a worker. The added partitions started at their ends. 0.2.0 didn't do that.

**Cause.** [An earlier fix](reset-replayed-other-partitions.md) took no partition for an added one unless the group had had workers. Nothing recorded how many the topic had at the reset.

**Fix.** Once a group has started anywhere in a topic, every added partition is read from its beginning (`QueueStarts`).

**What failed.** The first fix had a reset also start, by the group's setting, the added partitions that it left out, so that any missing later were surely younger than the group. An independent test of that
set `earliest` only after the reset, and lost their jobs. So it was undone.

**What it broke.** Partitions that were added before a new group's reset, and left out of it, were read from their beginnings too. [Enrolment](a-partial-reset-replayed-added-partitions.md) has replaced this fix.

**Test.** `ShareRequestsTest.partitionThatIsAddedBetween…`.

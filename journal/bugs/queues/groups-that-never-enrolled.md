# Compaction took an added partition's jobs from a group that never enrolled
<!-- index: Consumer groups and queues | Each node asks a grown topic's leaders once which groups its first partition doesn't know -->

**Found by** an independent test of [the reservations](compaction-took-an-added-partitions-jobs.md), and a known issue of 0.3.0.

**Cause.** An added partition learns its groups from the topic's first partition. At cluster version 1 nothing enrolled there, so a group whose reset left that partition out is unknown to it until its next worker or reset.
Ending version 1 doesn't end that, since the group's rows stay.

| Option | Verdict |
|---|---|
| Each leader enrols the queues that it holds, once, and added partitions wait until all journals have | This was the plan. It needs a stored mark in each journal and one for the cluster, so it would wait for version 3. A restore of old backups would have to clear the marks. An enrolment that slips past its group's deletion stays for good, and a namesake inherits it |
| Ask all the topic's journals before every pass | A topic of P added partitions would cost P × P look-ups for each round of cleaning |
| The same, but each node remembers the topics in which it found none | **Chosen.** It stores nothing, so it works before the finalisation and after a restore. The groups that it finds get the usual reservation, which already copes with deletions |

The memory is sound because no such group arises any more. A group enrols before it starts a queue, so the first partition is asked last.

**Cost.** One question to each of the topic's journals, and one more for each 256 partitions, at a node's first pass over an added partition. That pass waits while any of those journals has no leader.
A topic that has such a group pays it at every pass, until the group gets a worker, is reset or is deleted. If the tenant has no room for its reservation, the partition stays uncleaned until then.

**While 0.3.0 leads any of the topic's partitions** nothing is asked. Waiting instead would stop cleaning for as long as a cluster runs both releases, and would save no job, since 0.3.0 takes them where it leads.

**Tests.** `CompactedQueueTest.addedPartitionIsSparedForAGroupThatNeverEnrolled…`, which fails without the search, and `aTopicWhoseGroupsHaveAllEnrolledIsSearchedOnce`.

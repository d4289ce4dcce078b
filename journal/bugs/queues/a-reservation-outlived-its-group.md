# A reservation outlived its group, and held cleaning up
<!-- index: Consumer groups and queues | two races between a group's deletion and an added partition's roster -->

**Found** by seeds 24 and 29 of `QueueStartsModelTest`, once other changes had shifted their timing. In each a leader is killed, a group is deleted at once, and an added partition of a compacted topic then stays uncleaned.
Nothing is lost, and the wait ends when the row counts as abandoned.

**Causes,** by reading; each fix cured its seed.

1. The search for groups that never enrolled sees a group that is half deleted as one of those, and reserves a row for it. Such a group must now be seen for 3 s, and nothing is cleaned meanwhile.
2. The first partition lists a group just before its deletion, which passes the added partition before the row is reserved. The leader now asks again after reserving, and drops the row of a group that has gone.

**Not chosen.** Dropping any reserved row whose group isn't listed needs no second question. But a list can also lack a group after an accepted loss, or while a node of 0.3.0 leads, and its jobs would then be compacted away.

**Left.** If the second question isn't answered, the row stays until it is abandoned. A loss that is accepted between the two questions [no longer passes for a deletion](../recovery/what-a-preview-cannot-see.md).

`CompactedQueueTest.addedPartitionAsksNoMore…` now expects exactly two questions in nine minutes, where it expected one.

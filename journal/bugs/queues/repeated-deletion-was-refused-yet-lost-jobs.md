# A deletion was refused though its first try had dropped the queues
<!-- index: Consumer groups and queues | Joins wait for a failed deletion's retry -->

An independent test of the core stalled one leader's disk, deleted a group, and started a worker. The admin client ended with `GroupNotEmptyException`, and the waiting jobs were gone.

**Cause.** [Joins waited](overlapping-deletion-lost-jobs.md) only during each try. The first dropped the queues, and failed with a retriable error. The worker got in before the client's hidden retry.

**Fix.** Once a drop has been sent, joins also wait for 10 s after each failed try, which is ten times a client's longest back-off. So the caller ends with success or a timeout. For 10 s after it loads a shard,
a coordinator does the same for a group with neither members nor queues, which is how its predecessor would have left one.

Finishing the deletion at the join wouldn't help: the retry would find the new group, and be refused all the same.

**Tests.** `ShareRequestsTest.deletionThatMayHaveDropped…` and `QueueChangesTest`.

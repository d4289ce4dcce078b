# A refused deletion lost a queue's jobs, and one during a reset stopped it
<!-- index: Consumer groups and queues | Joins, resets and deletions of one group no longer overlap -->

An independent test joined a group while it was being deleted. The deletion was refused, but the queues were gone, and started again at the end. A deletion during a reset left a group that never delivered.

**Cause.** Each takes several of the coordinator's turns, and nothing kept others out in between.

**Fix.** `QueueChanges` makes them wait for each other, with a retriable error. A deletion also drops nothing until every leader has answered a question. One that times out after that may still have dropped some queues.

**Cost.** One more round trip for a deletion.

**Tests.** `ShareRequestsTest.joinsAndResetsMustWait…`.

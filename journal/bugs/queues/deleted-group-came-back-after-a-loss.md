# A deleted group's queues came back after any accepted loss
<!-- index: Consumer groups and queues | Only the coordinator can tell a lost queue from a deleted one -->

An independent test of queues found that a new `latest` group got all 70 old jobs, if a paused worker of a deleted namesake had woken meanwhile.

**Cause.** Once any loss had been accepted, a leader started every missing queue at offset 0 for whoever fetched. The new group adopted that queue.

**Fix.** Leaders never guess. After a loss, a member's heartbeat has the coordinator look at the group's queues in older topics, and start those that are missing (`LostQueues`). Narrowing the guess to older topics would have left the bug there.

**Cost.** A group with workers on such a topic asks its leaders one question every 10 s. A lost queue can take that long to return, and doesn't while its coordinator runs 0.2.0 and its leader doesn't.

**Tests.** `ShareRequestsTest.coordinatorRestartsAQueueThatAnAcceptedLossHasTaken`, and the script on real nodes.

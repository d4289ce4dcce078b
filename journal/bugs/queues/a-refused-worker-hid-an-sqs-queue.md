# A refused worker left a group that hid an SQS queue
<!-- index: Consumer groups and queues | the group was saved before its queue's leader refused it -->

**Found by** an independent test that used the release by its documents. `quire queue consume` on an SQS queue's name failed, and blamed a limit of 200 groups. From then on `describe` said that none of seven jobs waited, and `alter` changed nothing.

**Cause.** Only the partition's leader refused the name, after the coordinator had saved the group. The reports prefer any share group to an SQS queue.

**Fix.** The coordinator refuses the join or the reset first, with `INVALID_REQUEST` and the true reason. A group that reads nothing, such as one that 0.4.0 has left, no longer hides the queue.

**Left.** An SQS queue can still be given the name of a share group that reads other topics, since CreateQueue would otherwise depend on that group's coordinator. `list` shows both, and `describe` the group.

**Cost.** A new share group can't take an SQS queue's name even to read another topic, which the manual already said.

**Test.** `SqsTest.aWorkerThatTakesTheQueuesName…`.

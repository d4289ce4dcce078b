# A deleted SQS queue still confirmed sends
<!-- index: Consumer groups and queues | a repeated DeleteQueue said that it was gone before its leader knew -->

**Found by** an independent test of SQS. A queue's replicas were cut off from the controllers. `DeleteQueue` got 503, and its repeat said that the queue didn't exist, while the leader went on confirming sends and giving out messages.

**Cause.** The repeat was refused from the catalog. Kafka's DeleteTopics had been mended for this, and SQS's copy hadn't.

**Fix.** It waits for the leaders in the same way, by a deletion of nothing.

**Test.** `StaleKnowledgeTest.aRepeatedDeletionSaysThatTheQueueIsGoneOnlyOnceItsLeaderKnows`.

**A bug in that fix,** found by another independent test: deleting a queue that didn't exist got 200. The deletion of nothing succeeds, and its result was passed on.
The test had passed because its in-memory broker refused that deletion, as the controller doesn't. The broker now answers as the controller does, and the success becomes `QueueDoesNotExist`.

**Cost.** Deleting a queue that doesn't exist asks the controller, and gets 503 while a leader may not have heard of a deletion.

# A woken node sent by a queue's old attributes
<!-- index: Consumer groups and queues | it left out a confirmed delay, and refused a message that now fitted -->

**Found by** an independent test of SQS. A node was paused for 5 s while `SetQueueAttributes` was confirmed. It then stored a message without its delay, and gave another a final 400.

**Cause.** The asked node applies the attributes, by its own copy of the catalog.

**Fix.** A leader refuses a call whose node's metadata is older than the queue's attributes, as it does for rights. Once that node has caught up, it makes the request again by the new ones. A refusal for size first waits for a controller's word.

**Tests.** `SqsLateChangesTest.aNodeThatHasNotHeardOfNewAttributesStoresNothingByTheOld`, and `StaleKnowledgeTest`.

**Cost.** Without a controller, a message that is too large gets 503 in place of 400.

# A woken node served an ended session, and sent by old attributes
<!-- index: Security and isolation | the console and SQS judged by the metadata from before a pause -->

Found by an independent test that tried Kafka's old bugs through SQS and the console.

**How it showed.** A node was paused while a tenant's password was replaced. When it woke, it showed the old password's session a topic that had been made since. It also refused a send, and ignored a delay, by a queue's earlier attributes.

**Cause.** A console's request checked its login, then caught up with the controller, and didn't check again. An SQS request caught up only if its queue or its right was missing.

**Fix.** A tenant's login is checked again before its answer is sent. For five seconds after a pause, tenants' requests through the console or SQS catch up first.

**Test.** `WokenNodeTenantsTest`.

**Cost.** In those seconds each takes a round trip to the controller, and gets 503 if none answers.

# A deleted topic is still read

**Open.** Found by a tester of consumer groups, on four real nodes with busy cores. A Fetch that was sent only after
DeleteTopics had been confirmed got the topic's message: in 35 of 604 tries with no fault, and in 258 of 328 when the leader had
been paused for 0.1 s. In the simulator, such a leader also acknowledges a write, which then goes with the topic.

**Cause.** A deletion is confirmed once the controllers have committed it and the node that was asked has it. A leader trusts its
own catalog for a topic that it finds there, and its followers vouch only for its leadership. Only
[the reuse of the name](reusing-a-topic-name.md) waits for the leaders.

**Tests.** `ConfirmedDeletionTest`, both expected to fail.

**What is left.** The answer to a deletion should wait until the leaders of the topic's journals have it. That must cost nothing
per partition, outlast a failover, and hold up no other call. Until then, a topic is surely gone only once its name has been reused.

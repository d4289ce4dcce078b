# A deleted topic is still read

Found by a tester of consumer groups, on four real nodes with busy cores. A Fetch that was sent only after
DeleteTopics had been confirmed got the topic's message: in 35 of 604 tries with no fault, and in 258 of 328 when the leader had
been paused for 0.1 s. In the simulator, such a leader also acknowledged a write, which then went with the topic.

**Cause.** A deletion was confirmed once the controllers had committed it and the node that was asked had it. A leader trusts its
own catalog for a topic that it finds there, and its followers vouch only for its leadership. Only
[the reuse of the name](reusing-a-topic-name.md) waited for the leaders.

**Fix.** The node that was asked holds the answer until every node that leads a journal has told it of a metadata version that
includes the deletion, and the latest election too, since a predecessor can commit until its successor has heard (`TopicDeletions`).
It asks at once and then at each tick, and follows a failover. A journal without a leader holds the answer only if the topic has a
partition there, because its replicas may be cut off together and still serving. Only then are the topic's partitions looked at, once.

Holding the controller's reply was the other option. It would have kept the tenant's next call waiting, since each has one request out, and
the controller learns versions only from pings, 200 ms apart.

**Tests.** `ConfirmedDeletionTest`. The fault test missed it because it reads nothing between a deletion and the name's reuse.

**Cost.** Two new kinds of message, and a round trip to each leader per call. A leader that is frozen or lacks metadata delays every
deletion until it is replaced. A deletion is made but answered with a timeout if the node can't reach some leader, or one of the topic's
journals stays without one. Older nodes ignore the question, with the same result.

**Not covered.** Deleting a tenant with its topics is answered as before. A partition that moves between the call and its commit
is still looked for in its old journal, which matters only if the new one is cut off as a whole just then. The random schedules
delete without this wait. `ConfirmedDeletionTest.noMessageIsServedAfterItsTenants…` and `.norIsItConfirmedIfAPartitionMoves…` are expected to fail. No fix has been tried for either.

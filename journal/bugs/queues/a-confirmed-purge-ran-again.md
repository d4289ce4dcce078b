# A confirmed purge ran again, and took later messages
<!-- index: Consumer groups and queues | a try that a link had held up arrived after the SDK's retry; changes now need the leader's permit -->

**Found by** an independent test of SQS. One direction between two nodes stalled for 6 s. boto3's `PurgeQueue` got 503, and its own retry succeeded. Twenty sends were confirmed, and then the first try arrived and purged them.
An old `ChangeMessageVisibility` undid a confirmed hour in the same way.

**Cause.** The asked node answered 503 while its try could still arrive, and the leader took it whenever it came.

**Fix.** The node first asks the leader for a permit, which is the time on the leader's own clock. The leader refuses a change if the same message or queue has been changed since, which needs no clock, and if the permit is 3 s old,
which is before its node gives up.

| option | why not |
|---|---|
| Refuse a caller's ids that have been overtaken | The retry may go through another node |
| A deadline in the request | It compares two machines' clocks, and a client may give up sooner than its node |
| Withdraw the try, as a receive is | The withdrawal arrives behind it |
| A purge names the queue's generation | It does nothing for changes of visibility, nor for a late purge that nobody repeated |

**Test.** `SqsLateChangesTest`.

**Cost.** A round trip between the nodes, without a commit, for each purge and change of visibility. They fail on a link whose round trip exceeds 3 s. A new message, from cluster version 4. Until then the bug remains.

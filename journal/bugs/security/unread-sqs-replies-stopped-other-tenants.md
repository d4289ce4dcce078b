# Unread SQS listings stopped other tenants
<!-- index: Security and isolation | a reply was built whatever its tenant held -->

Found by an independent test of limits.

**How it showed.** One tenant asked for its 1,000 queues on 980 connections, and read no answer. For 28 to 30 s, another got no SQS message from that node, and no Kafka batch of 100 KB.

**Cause.** Only receives looked at the memory for replies, and only before they asked the leader. At four times the pool, every tenant's share counts as exhausted. An unread reply had 30 s, where Kafka's have 3.

**Fix.** A listing or a receive reserves the most that its reply can take before it builds it, and waits in the share's line if there is no room. For a receive that is six times its messages, since XML takes five bytes for an ampersand.
Its messages count as read from disk meanwhile, and are given back if it is refused. A tenant that holds nothing gets small replies even when others have exhausted the pool. Both protocols' slow readers are judged by `ReplyPace`.

**Test.** `AdmissionTest`.

**A bug in that fix,** found by an independent test of SQS: 100 clients that read each reply at once drained messages of 1 MB through a node with a heap of 512 MB, and 43 to 64 receives got 503, some at once.
The receives that were under way together brought more than may wait for room, and the rest were refused. Such a receive now gives its messages back and polls again, which waits for room before it asks the leader.
That alone left one refusal in 600, after 8 s: the line moves only below half the limit, and newcomers, who are served up to the whole limit, kept passing it. They now let the waiting replies go first.
Holding receives whenever the memory for reads is scarce was rejected, since the tenant's Kafka consumers can keep it so. The test is `LargeReceivesTest`. A message that is given back is read twice, and owed twice to `bytes-out`.

**Cost.** A tenant's large receives are built a few at a time, as they were in effect, since they share one thread.

# Unread SQS listings stopped other tenants
<!-- index: Security and isolation | a reply was built whatever its tenant held -->

Found by an independent test of limits.

**How it showed.** One tenant asked for its 1,000 queues on 980 connections, and read no answer. For 28 to 30 s, another got no SQS message from that node, and no Kafka batch of 100 KB.

**Cause.** Only receives looked at the memory for replies, and only before they asked the leader. At four times the pool, every tenant's share counts as exhausted. An unread reply had 30 s, where Kafka's have 3.

**Fix.** A listing or a receive reserves the most that its reply can take before it builds it, and waits in the share's line if there is no room. For a receive that is six times its messages, since XML takes five bytes for an ampersand.
Its messages count as read from disk meanwhile, and are given back if it is refused. A tenant that holds nothing gets small replies even when others have exhausted the pool. Both protocols' slow readers are judged by `ReplyPace`.

**Test.** `AdmissionTest`.

**Cost.** A tenant's large receives are built a few at a time, as they were in effect, since they share one thread.

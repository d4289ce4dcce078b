# Jobs were dropped that no worker saw
<!-- index: Consumer groups and queues | The default limit of five deliveries is gone, and failing jobs come alone and take turns -->

An independent test of queues found that short-lived workers lost 6 of 90 jobs with default settings, and that a poison job took good ones with it. Kafka does both.

**Cause.** A client fetches from all its nodes at once. Replies that it never hands over count as deliveries, and one poll can hold several nodes' lone messages. The fifth delivery dropped the job.

**Fix.** Without a dead-letter topic or a limit of the group's own, there is no last delivery.

- From its fifth delivery a message comes alone, cut out of its batch, and backs off even after a disconnect. Up to 4 s of stagger parts messages that fail together.
- Messages that keep failing have a backlog of their own. It gets every other reply, in rotation, and doesn't count towards the 4,096 unfinished ones. The tenant's memory budget still bounds it.
- A message that is dying of its deliveries comes again if its group no longer has a limit.
- A last delivery isn't given to a session's first fetches, nor to one that has waited, since the client may have been served elsewhere.

**What was tried.** With a dead-letter topic, a last delivery first waited only 10 s for an attentive worker, and 1 of 90 jobs still died unseen. It now waits two minutes. This remains a heuristic:
a worker that closes looks the same whether or not it read a reply, so not counting such deliveries would keep poison jobs from ever dying.

**Later.** [Isolating the worker](good-job-died-of-a-silent-last-delivery.md) replaced that heuristic. And some tens of thousands of failing jobs [still filled their tenant's budget](failing-jobs-stopped-their-queue.md).

**Cost.** After a long outage of what workers depend on, each job that failed five times needs a fetch of its own. A last delivery can come a few fetches later.

**Tests.** `QueueTest.byDefaultAMessageThatKeepsFailing…` and `dyingMessageComesAgain…`, and `DeliveriesTest`.

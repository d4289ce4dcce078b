# One wrong clock ended delays early, or prolonged them
<!-- index: Consumer groups and queues | delays now begin and end by the clock that bills use: the median of several nodes' -->

**Found by** an independent test of clients. With one node five minutes ahead, an SQS delay of 120 s was over at once in a queue that it led, and one of 2 s that was sent through it hadn't ended after 20 s.

**Cause.** The asked node made the due time from its wall clock, and the leader compared that with its own. Share groups' delayed delivery went by the leader's too.

**Fix.** Both ask `ClusterClock`, which bills already used. It now gives a `TimeOfDay` with an earliest and a latest time. A delay begins at the latest and ends by the earliest, and a delayed send gets 503 while they are over 10 s apart.
[The decision](../../decisions/time-for-waits.md) has the options.

**Cost.** No format changes. While only two nodes answer each other, have never agreed since they started, and differ by over 10 s, delayed sends are refused. A node goes by its own clock until another has first answered it, which it asks as soon as it knows of one.

**Test.** `TimeOfDayTest`, of which seven cases fail without the fix.

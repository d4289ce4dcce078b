# SQS hid messages that nobody got
<!-- index: Consumer groups and queues | replies that a full link dropped left a quarter of large messages hidden, or dead -->

**Found by** an independent test of limits. 120 tenants drained messages of 1 MB through a node that didn't lead their queues. Every request got 200, yet 221 of 960 messages reached nobody, and became dead letters unseen.
Failovers and broken connections did the same to a few.

**Cause.** The leader committed the hiding and sent its reply once. The window was for each tenant, and a link drops whatever comes while 32 MiB wait. The asked node tried again under a new id, and nothing gave the first messages back.

**Fix.** The leader books room on its link before it hides anything. The journal records which receive hid which messages, and the asked node [withdraws](../../decisions/calls-that-take-effect-once.md#receives) one whose reply it gives up,
under whichever leader. Messages whose client has left are given back again after a refusal.

**Tests.** `SqsLostCallsTest.aReceive…`, `manyTenantsLargeRepliesAllArrive`, `messagesAreGivenBackHoweverLongTheirNodeIsCutOff`, and `SqsOnceTest`.

**A bug in that fix,** found by an independent test of SQS: before the upgrade was finalised, 20 plain moves gave 8 and 17 receives a 503. At that version a refusal can't say that nothing was done, so each counted as in doubt, and the new leader's empty answer was then withheld.
Such a receive now gets that answer, as it did in 0.4.0 (`SqsLostCallsTest.aReceiveThatMeetsAMoveIsAnsweredByTheNewLeader`). If the old leader did hide something, that waits for its timeout, which a 503 didn't prevent either.
Until version 4 a give-back still ends at its first refusal, and a change of visibility that was refused once gets 503 in place of `MessageNotInflight`. Both are the safe side of a doubt that can't be settled.

**Cost.** 28 bytes in the journal for a receive, and 16 for each of its messages. A new message and new fields, from cluster version 4. Until then a receive that meets silence gets 503 after 10 s.
Large replies to one node are limited to 16 MiB for each commit's time.

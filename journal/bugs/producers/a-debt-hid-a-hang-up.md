# A debt for writing hid a producer's hang-up
<!-- index: Producers | writes were stored from connections that their clients had closed, and a stop left others unread -->

Found by an independent test of clients.

**How it showed.** At a `bytes-in` quota, with no fault, librdkafka without idempotence sent 18,000 messages, and 55,050 were stored. A rolling restart at that quota reordered Java's.

**Cause.** A write that waits for a debt lies unread. Its client times out, closes and sends it again, but the hang-up is stuck behind unread megabytes. The node learnt of it only from the reset that its reply drew.
And a stopping node closed such connections unanswered, after which Java retries in reverse order.

**Fix.** Before it appends a write that has waited, the node sends the first byte of the reply's length, which is zero. A closed socket answers with a reset, so after two round trips the kernel knows.
A write that was given up counts toward `requests` instead of `bytes-in`, or dead connections would use up the quota. A stopping node waits for no debt.

| rejected | why |
|---|---|
| Reading on until the hang-up | Megabytes for each connection |
| Dropping writes older than their timeouts | The age of an unread request isn't known. A safe guess would keep disconnecting steady producers |

**Tests.** `QuotaTest.aWriteInDebtIsNotAppended…` and `.aStoppingNodeAnswers…`. The finder's case then stored 18,000, in order.

**Left.** A client that gives up between that byte and the reply still repeats its batch. Behind a front door the node waits 100 ms, and relied on the door to pass the reset on. It doesn't, so [a later fix](a-debt-outlasts-a-short-timeout.md) takes the safe guess after all, for full sockets.
Writes that wait for memory aren't checked in this way.

# Delayed SQS messages behind a backlog counted as visible
<!-- index: Consumer groups and queues | a count stopped where the sweep did, and SQS's API can't say "at most" -->

**Found by** two independent tests of SQS's clients, with no fault. 3,000 visible messages with 5,000 delayed ones behind them were counted as 7,900 and 100, however often one asked.

**Cause.** Only a sweep reads timestamps, and it stops once 1,024 messages are ready. The commands mark such a count with `<=`, but `GetQueueAttributes` can't.

**Fix.** `DelayCensus` reads on without admitting anything, and keeps a count for each second in which messages fall due. It goes only forward, and asks the index for the next batch with a timestamp ahead, so it reads no ordinary backlog.

| rejected | why |
|---|---|
| Let a count's sweep admit all | Each admitted message takes its tenant's room, so a count would stop the tenant's other queues |
| Pass over the due ones as stretches | A stretch has one count, so visible and delayed messages can't alternate in it |
| Take it for share groups too | Their answers say that they are bounds, and a queue without workers leaves memory between scrapes, so each would read everything again |

**Cost.** Such delayed messages are read once more, against `bytes-out`, and again after the queue has had no request for 30 s. A count still waits only a second for that, and reads nothing while its tenant is over the quota.

**Test.** `SqsReadsTest.delayedMessagesBehindABacklog…`.

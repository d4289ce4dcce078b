# Throttled deletions made dead letters of finished jobs
<!-- index: Consumer groups and queues | an SQS deletion waited for the quota like a receive -->

Found by an independent test that tried Kafka's old bugs through SQS.

**How it showed.** Eighty workers shared five requests a second, and deleted each job at once. Deletions waited up to 50 s, so visibility timeouts ended, and finished jobs became dead letters.

**Cause.** Every request waited for the debt before it was read. A share group's acknowledgement goes ahead of a debt, but that rests on its coming over the connection that fetched the job.

**Fix.** Deletions and changes of visibility go ahead of a debt of up to 15 s, or 10,000 requests, and add to it. Receives wait for all of it, so the rate holds, and no more jobs are given out until those are paid for.

**Rejected.** An advance, as heartbeats get: it holds no receive back at once, so ten deletions for each receive would use it up.

**Test.** `SqsAdmissionTest.deletionsGoAheadOfADebt`.

# An SQS queue's reads were charged many times over
<!-- index: Consumer groups and queues | a job cost its whole batch, and a moved queue spent its quota on reading ahead -->

**Found by** independent tests of clients and of tenants, with no fault.

- Six workers got 17 to 34 jobs of 100 bytes a second from a quota of 8 MiB, when librdkafka had written them in batches of 1 MB.
- After a move, a worker got 4 to 8% of its tenant's `bytes-out`, and its receives got 503.

**Causes.** Each round was charged for all that it read, beyond 64 KiB. And any backlog in an earlier piece was taken for possibly delayed, so a sweep read 1,024 messages ahead, and was charged for them before any worker had a turn.

**Fix.** `ReadCost` has one rule for all of a queue's own reads: a message is paid for when it is delivered, as [in share groups](a-job-cost-its-whole-batch.md). A round pays for its messages' shares of their batches, and for batches that it had no use for.
A sweep for workers, of either kind of queue, pays only for what it doesn't admit. A moved queue needs sweeps only if its earlier pieces have a timestamp that lies ahead.

| rejected | why |
|---|---|
| Keeping the parsed batch with the queue | Up to 8 MiB for each active queue, which would need a budget and an eviction of its own. Share groups read the batch again too |
| Sweeping only when receives wait, and still charging | The workers would get half the quota, in bursts of one read |

**Cost.** A worker that takes one job at a time still makes its leader read the job's batch each time, which no quota of bytes now limits. A tenant has two such reads at once on a node, in turn with other tenants.

**Tests.** `SqsReadsTest`. The three about charges fail without the fix, by 2 to 13 MB.

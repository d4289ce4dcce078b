# Receives without a wait never found a message that had left the disks
<!-- index: Consumer groups and queues | the probe's answer came after the empty reply, and had lapsed by the next receive -->

Two independent tests found it with no fault. A job had been received once, was visible again, and had been evicted, or its queue had moved. Receives 3 s apart were all answered with "empty", while the count said 3.

**Cause.** [Old messages are served only within 2 s of a successful probe](job-in-the-bucket-stopped-local-ones.md) of the bucket. A receive started the probe, and was answered before it.
A share group's worker that asked as seldom was passed over in the same way, for as long as there were newer messages.

**Fix.** A receive waits up to a second for a probe, unless the last one failed. While a visible message is kept back, no receive is told that the queue is empty: it gets the error for "try again".
The same holds for a delayed message's sweep. A share group's queue keeps probing while it has workers and an old message is ready.

| option | verdict |
|---|---|
| Trust a success until it has been used | A worker then waits 10 s for a bucket that has since gone down |
| Keep probing for SQS too | Its queue rests after 30 s, so slower pollers would still miss the message |
| Let share groups' fetches wait too | They poll for long anyway, and have no promise about an empty answer |

**Tests.** `SqsInBucketTest` and `QueueTest.aWorkerThatSeldomAsks…`. All five cases fail without the fix.

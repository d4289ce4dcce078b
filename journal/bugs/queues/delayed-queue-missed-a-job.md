# A delayed queue missed a job that came between polls
<!-- index: Consumer groups and queues | Only a waiting fetch let a write start a sweep -->

An independent test of queues found jobs that came 25 s late, or never with a lock of an hour.

**Cause.** A write stirred a queue only if a fetch was waiting, and a fetch that began to wait didn't.

**Fix.** Both stir a queue that needs sweeps.

**Tests.** `QueueTest.delayedQueueExaminesAMessageThatCameWhileNoFetchWaited`.

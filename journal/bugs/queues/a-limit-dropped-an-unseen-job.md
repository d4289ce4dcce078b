# A limit on deliveries dropped a job that nobody had seen
<!-- index: Consumer groups and queues | Only a rejection drops a message; one that reaches its limit without a dead-letter topic is parked -->

An independent review of the known issues showed that this took no coincidence. Idle Java workers that stop polling go on fetching in the background, so under a limit of 1 or 2 their locks used up a job's deliveries.
It was dropped in both runs. Kafka drops it too, even with its defaults.

**Cause.** [Three earlier fixes](good-job-died-of-a-silent-last-delivery.md) tried to tell whether a worker had seen a job. No node can, and a wrong guess lost the job.

**Fix.** A wrong guess no longer loses anything. A message that reaches its limit in a group without a dead-letter topic is parked in a bundle, which the start offset, the lag and retention all pass.
A redrive, a higher limit or a dead-letter topic takes it out again.

| option | verdict |
|---|---|
| Refuse a limit without a dead-letter topic | It breaks groups that work on Kafka, and doesn't help those that have the setting already |
| Never count silence without a dead-letter topic | A job that crashes its workers would come for ever, which the limit is there to stop |
| Leave it dying, and tell from the settings that it is parked | The committed state wouldn't say which queues have work, so every such queue would be woken |
| A mark on the bundle | **Chosen.** A redrive or a new dead-letter topic changes the mark, and compresses nothing |
| Redrive by writing copies, as for dead letters | Every other group would get the jobs again |

**Parking alone didn't satisfy the finder's script,** whose last worker expects the job with no redrive. Its idle workers let the lock run out, never mention the job, and then close properly. A worker that had seen the job would
have acknowledged it late, or crashed. So such a close takes the message out again, within the three spare deliveries that closes already have. That is only in the leader's memory, and forgetting it leaves the job parked.
Giving every expired lock spare deliveries would have been one line, but a job that hangs its workers would then always exceed its limit. Letting a last lock never run out would have held the start offset for as long as a worker hangs.

**The redrive** is AlterShareGroupOffsets with a tagged field. Its offset is negative, so 0.3.0 refuses it instead of resetting the queue. It says how many to leave parked, so a repeat revives no more.

**Rolling upgrade.** The mark needs cluster version 3. Until then such messages stay dying, and retention doesn't wait for dying messages of groups without a dead-letter topic.

**Cost.** A parked message takes from a bit to 3 bytes of its tenant's room, and a queue that fills that room waits. After any change of a group's settings, a leader looks up the settings of its queues that have parked messages.

**Tests.** `ParkedMessagesTest`, `LastDeliveryTest.idleWorkerThatCrashes…` and `QueueCommandsTest`. The simulator redrives, and its checker allows no more drops than rejections.

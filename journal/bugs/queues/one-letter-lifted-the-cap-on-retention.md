# One dead letter lifted the operator's cap on retention
<!-- index: Consumer groups and queues | the cap now outranks a letter that is stuck, and the largest message has room for its letter -->

**Found by** a review of the known issues, and shown by an independent test. A tenant that was capped at 10 s deleted its dead-letter topic and rejected one job. After 150 s it still had all its 211 MB, and every disk was short of space.
An incompressible message within 100 bytes of the largest batch did the same with a sound dead-letter topic, and `quire queue describe` blamed a setting that couldn't help.

**Causes.** [Retention waited for a letter](retention-took-a-message-before-its-letter.md) without a bound. And no stored batch could be larger than one that a client may send, though a letter has more headers than its message.

**Fix.** A letter is stuck if its topic is missing, or if retention has waited a minute for it. Its partition is then trimmed by the tenant's cap alone, and the messages count as expired.
The topic's own limits still wait, so a shorter `retention.ms` neither gives a letter up sooner nor hides the cap. A letter may be 4 KiB larger than the largest batch, from cluster version 4.

A second test found that an SQS queue's letter never fitted if a Kafka producer had written over 1 MiB. A dead-letter topic gets room for large batches when a group names it, which missed SQS's queues, and topics that were made again.
Now the queue's leader asks the controller for that room when a letter needs it. Simply writing the letter was rejected, since readers reserve memory by the topic's largest batch.

| option | verdict |
|---|---|
| The cap never waits | An operator lowers it to free full disks, which is just when letters are waiting for it to let them pass. They would all be lost |
| Give up at the first refusal | A failover of the dead-letter topic's journal would lose letters |
| Write a stub that names the offset, or park the message | Neither helps when the topic is gone, and both weaken the promise for tenants that have no cap |
| Lower the largest batch by 4 KiB | It would refuse what 0.4.0 takes, and leave what is stored already |

**Left.** Without a cap, retention still waits. A message that its client compressed more tightly than the node can, to within a few percent of 8 MiB, still has no letter.
The minute starts again with each letter that is written, so a tenant whose letters trickle keeps more than its cap, up to its `stored-bytes`.

**Cost.** A message past its tenant's cap can now expire without a letter. The largest letters, and the new command `MakeRoomForLetters`, wait until the upgrade is finalised, since 0.4.0 would pass over such a batch when it searches a damaged log.

**Tests.** `DyingMessagesTest.theOperatorsCap…` and `theCapWaitsAMinute…`, `ExtremeBatchesTest.soHasTheLargest…` and `SqsTest.aKafkaProducersRecordThatIsTooLarge…`.

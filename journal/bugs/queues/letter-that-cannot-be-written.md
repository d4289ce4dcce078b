# A dead letter that could not be written stopped its queue
<!-- index: Consumer groups and queues | Letters have room for their headers, and dying messages keep no new one out -->

A review of the documents found it: a letter that was too large with its headers, or over the quota, stayed dying until retention took it, and 4,096 stopped the queue.

**Cause.** A letter had to fit the dead-letter topic's limit, though its message could fill a higher one. Dying messages counted as unfinished.

**Fix.** Naming a dead-letter topic raises the size of batch that its readers make room for to the largest, so its `max.message.bytes` binds only producers. One that 0.2.0 named gets 4 KiB for the headers, until it is named again. Dying messages no longer count towards the 4,096.

**What stays.** No batch exceeds 8 MiB and 1 KiB, so an incompressible message within its headers' size of that has no letter. The quota and retention were [dealt with later](retention-took-a-message-before-its-letter.md).

**Tests.** `ExtremeBatchesTest.largestMessage…`, `QueueTest.deadLetterTopicHasRoom…` and `DeliveriesTest.thousandsThatAwaitTheirLetters…`.

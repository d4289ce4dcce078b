# Cleaning removed a queue's aborted jobs, and counted them nowhere
<!-- index: Consumer groups and queues | They count as expired in a `read_uncommitted` queue -->

A review of the changes to compaction suspected it, and a simulated test showed it.

**Cause.** A pass dropped aborted batches before it asked what queues need. A `read_uncommitted` queue then found the offsets empty, and passed over them.

**Fix.** The pass notes them, and counts as expired those that are still unfinished when it ends. A pass never goes beyond what a queue has examined, so such a job has been delivered, unless it is delayed.

Sparing them isn't possible in a cleaned copy, which has no transactions: `read_committed` consumers would get them. Ending the pass there would let one failing job, which its producer has withdrawn, stop cleaning for good.

**Test.** `CompactedQueueTest.anAbortedJobThatIsCleanedAway…`.

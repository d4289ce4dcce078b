# Cleaning removed a queue's unfinished jobs
<!-- index: Consumer groups and queues | a later message with the same key replaced a job that no worker had finished -->

**Found by** an independent test of queues. On a compacted topic, 27 of 30 released jobs never came again, and were counted nowhere.

**Cause.** The cleaner knew nothing of queues, and a queue takes an offset without a message for a gap.

**Fix.** A pass spares what any queue has yet to finish, and cleans around it. A queue without a worker is spared for a week from when a pass first finds it so, and what goes afterwards counts as expired.

| Option | Why not |
|---|---|
| End each pass at the first unfinished job | One failing job would fill the tenant's quota. It is what happens until cluster version 2 |
| Just keep the job | Passes read only new keys, so it would stay for ever. Worse, its key's tombstone would expire first, and bring the key back. An older build would do just that, hence the version |
| List the kept offsets in the piece's row | Unbounded for delayed jobs. One range, whose keys the next pass reads again, takes 16 bytes |
| Stamp each queue that has a worker now and then | Idle queues would write. A note is now written only when a pass meets a queue without one |

**Cost.** A pass after one with leftovers reads the copy once more from the first of them. A queue that is behind holds cleaning back, and its partition is looked at about once a minute meanwhile.
Where delayed jobs lie in one stretch with finished ones, all are spared, or all counted.

**Test.** `CompactedQueueTest`.

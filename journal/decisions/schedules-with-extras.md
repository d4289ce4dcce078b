# Schedules with extras
<!-- index: Testing and measuring | seeds from 10,000,001 on have large messages, all features at once, version 1, and checks after a loss -->

**The problem.** Random messages were at most 3 KB. Each feature was drawn by itself, so moves, a bucket, compaction, queues and transactions met in one schedule of 460. None ran at cluster version 1.
And an accepted loss ended nearly all checks of its partitions, and stopped their idempotent producers.

**Decisions.**

| Question | Chosen | Instead of |
|---|---|---|
| How to keep the old schedules | The seed's range decides, so a seed alone still replays a failure | A flag that every replay must repeat |
| How to check after a loss | By what clients see: acknowledgements, reads and ends | Rebuilding the record of every entry from the surviving state, which would take the product's word for that state |
| The stores' size with 8 MiB messages | The same tiny ones. Only catching up and the bucket's objects are scaled | Real sizes, in which a schedule would reach no checkpoint |

Such a schedule takes about 3 to 5 s of a busy machine's core, several times a usual one.

**Bugs that they found:** [a replaced copy passed for saved](../bugs/bucket/a-replaced-copy-passed-for-saved.md), and [a table was rewritten every second](../bugs/storage/cleaning-went-round-behind-an-abort.md).

**The other failures** were mostly the checker's. Later commits shift the seeds.

| Seeds | Failure | Cause, and the check now |
|---|---|---|
| 10000076, 10000257, 10000261 | "Isn't cleaned", at version 1. Seeds 95 and 194 had failed in those words | There a pass ends before the first unfinished job, and takes earlier pieces whole. Everything before that must be cleaned |
| 10000055 | An upload never ended | An object of 8 MiB was read back in GETs of a few KiB, the size that the tiny objects give |
| 10000238 | A tombstone stayed | The simulator's cleaned records are larger than its written ones, so the largest didn't fit. Kafka's do |
| 10000351, 10000802 | A read skipped an offset; a gap without a loss | A large message then began a copy of its own, after offsets that were cleaned away. It no longer does, so the check is as it was |
| 10000667 | Traffic at rest | A partition that goes home is followed by a backup, and by the deletion of the one before |
| 10000021, 10000108 | Traffic at rest | Retention waited for a dead letter that couldn't be written, and asked every second. That was the product's, and it no longer asks |
| 10000019, 10000045, 10000048 | Traffic at rest | An added partition's cleaner asks after the first partition's queues, until they count as abandoned. It did so every second, and now backs off. Traffic is excused for 30 s after a question |
| 10001768 | A replaced value stayed | During the wait, the partition went home to a journal whose loss was accepted, so the checker missed its cleaning |
| 10000093 | A take-over was refused | After version 1 it needs `--stopped` |

**How many have run.** Seeds 10,000,001 to 10,002,400 ran after those fixes, spread over three commits. Only 10001768 and the following one failed. The rest of the first twenty thousand haven't run.

**Seed 10002368 was the checker's too.** A message that was acknowledged after a loss lay just before its partition's start. It was sent at 45.86 s, under a retention of 1.125 s, and trimmed at 48.81 s.
The policy stopped allowing deletion at 48.83 s, and the deposed leader acknowledged the message at 49.10 s. `AfterLossWatch` noted what was due at a change of policy only among acknowledged messages.
It now notes the unanswered ones too, by the same rule, and each excuses only itself. With that change alone, the same schedule passes.

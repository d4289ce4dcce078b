# A loss excused gaps in the sequences of topics that were made after it
<!-- index: Recovery from a loss | the leniency went by the journal and the cluster, never by the topic's age -->

**Found by** reading the code for other places that date a loss wrongly.

**Cause.** After an accepted loss, an idempotent producer may skip the batches that were given up. `WritePath` allowed that in any partition of the journal, and in any that had moved, for ever. A later topic's producer could so have a batch stored without the one before it.

**Fix.** A topic that is younger than every recorded loss gets no such leniency.

**Test.** `OffsetJumpTest.aLossExcusesNoGap…`.

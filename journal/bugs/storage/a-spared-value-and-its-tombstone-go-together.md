# A spared value and its tombstone went together
<!-- index: Storage | a consumer that had read the value never saw its deletion -->

**Found by** an independent test of the core.

**How it showed.** A job stayed unfinished for longer than `delete.retention.ms`, and its key was deleted meanwhile. A consumer read the value, the job was finished, and one pass removed both value and tombstone.

**Cause.** A tombstone's time ran from its first cleaning, which normally removes its key's values too. Sparing jobs broke that.

**Fix.** A pass that removes a leftover keeps its tombstone, and the swap marks that as cleaned just now. Marks never fall as offsets rise, so later tombstones begin anew as well. Renewing all of them needed no new field,
but a busy queue would then have kept every tombstone for ever.

**Test.** `CompactedQueueTest.aTombstonesTimeBegins…`.

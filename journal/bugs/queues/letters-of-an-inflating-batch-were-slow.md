# Dead letters from a batch that inflates greatly took minutes
<!-- index: Consumer groups and queues | A batch of letters is bounded by its compressed size -->

An independent test of the changes to queues rejected 1,000 jobs of one batch that inflates to 120 MB. Only 584 had letters after 90 s.

**Cause.** Each batch of letters held 512 KiB before compression, and inflated its source from the start. That made 250 passes, each charged to the tenant's `bytes-out`.

**Fix.** The 512 KiB now bound the compressed size, and 8 MiB the inflated one, so it takes 15 passes. One pass for all would make each step of a redrive as slow.

**Test.** `ExtremeBatchesTest.batchOfLettersIsBounded…`.

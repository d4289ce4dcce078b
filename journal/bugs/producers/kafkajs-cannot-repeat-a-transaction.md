# kafkajs could never repeat an aborted transaction
<!-- index: Producers | its next try looked like a repeat of the aborted batch -->

**Found by** an independent test of clients. One partition refused a `send` that another had stored. The application aborted, and all 26 later tries got `INVALID_TXN_STATE`.

**Cause.** kafkajs takes back the sequences of the whole request. Its next transaction so sent the same messages under the same sequence. Quire rightly didn't acknowledge that with the aborted offset, but stored nothing either, so the sequence never advanced.

**Fix.** For a client that reuses sequences, a copy of a batch that is listed as aborted is a new batch. Retries now match the latest copy, so its own retry is still recognised. A copy of a committed batch is refused as before, since it may be a late request.

**A mistake in the first fix.** It also judged batches too old to be remembered, by the highest offset that their original could have. That bound can lie in a later, aborted transaction, so an independent test got a committed batch stored twice. Only an exact match counts now (`TransactionTest.aLateCopyOfACommittedBatch…`).

**Cost.** A late copy of kafkajs's aborted write can join its next transaction, if it comes before that one's first write to the partition. Its late first copies always could.

**Test.** `TransactionTest.aClientThatReusesSequences…`.

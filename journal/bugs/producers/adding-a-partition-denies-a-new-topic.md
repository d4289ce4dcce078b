# AddPartitionsToTxn denied a topic that had just been made
<!-- index: Producers | it answered from the node's own catalog, without a sync -->

**Found by** an independent test of transactions: up to 185 of 1,000 new topics were called unknown.

**Cause.** The handler skipped the sync on purpose, since clients retry that error. But the promise is that it is never said of a topic whose creation was confirmed.

**Fix.** An unknown partition causes a sync. If that fails, the answer is `COORDINATOR_LOAD_IN_PROGRESS`.

**Test.** `TransactionalOffsetsTest.aPartitionThatATransactionAdds…`.

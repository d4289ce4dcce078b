# A transaction stayed open after its coordinator's loss
<!-- index: Recovery from a loss | it could never commit, yet held consumers up until its timeout -->

**Found by** an independent test of transactions, in which the producer never came back.

**Cause.** An accepted loss makes the journal's rows void. Clients were told so, but a partition that asked still heard "open", and listings hid the transaction.

**Fix.** The new coordinator aborts such transactions as if they had timed out, so every partition and shard is told. It looks through the open ones until none is void, which is usually once in a leadership.

**Test.** `TransactionsAfterLossTest.aTransactionIsAbortedSoonAfterItsCoordinatorsLoss`.

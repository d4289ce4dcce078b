# A transaction that a loss had reopened took the next one's batches
<!-- index: Recovery from a loss | with only a commit marker lost, an aborted message was delivered as committed -->

**Found by** an independent test of transactions, with librdkafka and an accepted loss of one marker.

**Cause.** A leader adds a batch to its producer's open transaction without asking, since the coordinator opens no other until the partition has confirmed the last. The loss undid that confirmation.
The older protocol's transactions share an epoch, so the next batch joined the old transaction, and the repeated decision committed it.

**Fix.** A transaction that is open across a gap takes no batch until this leader has asked its coordinator. The answer either brings the missing marker or shows it to be still open. That costs one round trip for each such transaction and leader.
`mustJump` would not have done as the sign, since it ends at the first write. A group's pending offsets were safe, since they always ask.

**Test.** `TransactionsAfterLossTest.aTransactionWhoseMarkerWasLost…`.

# A late EndTxn ended an older client's next transaction
<!-- index: Producers | its connection's age now gives it away, though a late write can't be told -->

**Found by** the design of transactions, and listed as a known issue. Kafka does the same.

**Cause.** Under the older protocol all of a producer's transactions share an epoch, and EndTxn names nothing else. A first copy that the network held back, while the client repeated it and went on, ended the next transaction half-way.

**Fix.** Clients repeat a request only on a new connection. So the coordinator's node remembers the newest connection on which each producer has ended a transaction, and closes an older one that tries. A client that really uses several reconnects, and succeeds. An error would have made it retry on the same connection for ever.

**Left.** The memory is one node's. If the repeat went to another coordinator, and the first node coordinates again when the late copy comes, it passes.
A late write can still join the next transaction, if its client aborted without asking for a new epoch. It may be the only request that its leader ever got from that producer, and equals byte for byte what the next transaction could send, so nothing can tell them apart.

**Test.** `TransactionTest.aLateCopyOfAnOlderClientsCommit…`. `aLateWriteOfAnOlderClients…` and `…ThoughAnotherCoordinatorTookItsRepeat` show what is left, and are expected to fail.

# A stale classic assignment kept newer members out
<!-- index: Consumer groups and queues | the library's assignor failed on a partition that doesn't exist -->

**Found by** an independent test, in one run of random requests.

**How it showed.** A member of the `consumer` protocol that joined a classic group got `UNKNOWN_SERVER_ERROR`, from an `ArrayIndexOutOfBoundsException` in the library.

**Cause.** The classic members' assignments become the first target assignment, unchecked. If the topic had been made again with fewer partitions, they named some that don't exist.
The `uniform` assignor starts from that, and failed whether or not the subscriptions differed. `range` starts afresh, and didn't.

**Fix.** `CheckedUniformAssignor` takes such partitions out first, and any that two members have. It copies the assignment once for each rebalance.

**Test.** `UpgradeDuringRebalanceTest.aClassicAssignmentOfPartitionsThatDoNotExist…`.

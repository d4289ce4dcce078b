# The steps for moving a bucket lost messages
<!-- index: Storage | restored prefixes are listed and copied, and a node that is left behind stops -->

**Found by** an independent test of backups. It moved a restored cluster as the page said, by copying its prefix, and consumers got 0 of 800 messages.

**Cause.** A restored cluster reads old messages under the prefixes that it came from. The page left those out, and no command showed them.

**Fix.** `quire tier status` lists them. The page has them copied, and keeps the old bucket until `quire tier verify` has passed.

**A second way,** found by reading: the marks of all nodes stay in the old bucket, so a node that kept its old settings went on uploading there, and evicted.
Now only the marks of the nodes' latest runs count. A node that is alone stops uploading, and no place evicts unless most nodes use it.

**Cost.** Eviction stops everywhere while half of the nodes or more lack the place.

**Tests.** `PrefixClaimTest.aClusterMovesToACopyOfItsPrefixAndANodeThatIsLeftBehindWritesNothing` and `nothingIsEvictedWhileHalfOfTheNodesUseACopy`. `BucketTest` checks the list.

# A stream of moves starved a listing of sizes
<!-- index: Fetches and metadata | DescribeLogDirs began again after each wait, and met new arrivals -->

**Found by** `DifferentialTest`, once, while its other sequences were moving partitions. A node hung up on DescribeLogDirs.

**Cause,** from reading. The answer waits for partitions that are moving to its node. It then looked at all partitions again, and gave up after finding arrivals three times.

**Fix.** It waits only for those that were arriving when it first looked.

**Test.** `MovingPartitionTest.aListingOfSizesDoesNotWaitForAMove…`.

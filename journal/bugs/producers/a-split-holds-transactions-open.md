# A split network held transactions open
<!-- index: Producers | a decision had only the direct link to its partition's leader -->

**Found by** a [recorded check](../../experiments/recorded-check-of-transactions-bills-and-zones.md), and listed as a known issue.

**Cause.** A coordinator and a partition's leader can both keep their leaderships while they can't reach each other. The decision then never arrived, even after the commit had returned.

**Fix.** After a second without an answer, the coordinator also sends the decision through another node, and a different one each second, beginning with the partition's followers. It needs cluster version 2.
A transaction still can't begin in a partition across such a cut. Its writes are refused retriably, and hold no consumer up.

**Test.** `TransactionTest.aCommitIsShownThoughItsCoordinatorCannotReachThePartition`.

# New controllers claim a second prefix
<!-- index: Storage | the metadata records the claim, and without that record every node must agree -->

**Found by** an independent test of the operator's tools. Three nodes were added with a mistyped `bucket.prefix`, and two of them were made controllers. They claimed that prefix, uploaded and evicted there, and every check passed.
Once the typo was mended, none of 400 messages could be read.

**Cause.** The present controllers voted on the claim, and a voter knew of uploads only from its own replicas.

**Fix.** The metadata records the first claim, and a cluster with journals then makes no other. Where the record can't be relied on, as at cluster version 3, a claim needs every node. See [the decision](../../decisions/one-place-for-a-cluster.md).

**Cost.** A metadata change and a message, from cluster version 4. A bucket that is added to a cluster with topics is used only once every node has it, or has been declared lost.

**Tests.** `BucketPlaceTest.newControllersClaimNoSecondPrefix`, at both versions, and `aClusterWithTopicsKeepsItsPlaceThoughNoReplicaHasUploadedAnything`.

# One node with another prefix or key spoils the bucket for all
<!-- index: Storage | nodes mark the place that they use, and most of them decide -->

**Found by** independent tests of the bucket and of the operator's tools. One node with `bucket.prefix=prodution` uploaded there, all replicas evicted, and half the messages could be read from no node.
One node with a fresh `bucket.key` sealed every backup of the catalog, so the kept key restored nothing. Every check exited 0.

**Cause.** Any node claimed any empty prefix, and nodes never compared their settings.

| option | verdict |
|---|---|
| Record the prefix in the metadata | It needs the new cluster version, the first node may be the wrong one, and equal names can hide different endpoints |
| **Have each node leave a mark where its settings point** | Chosen. Nodes that see each other's marks share a place, whatever it is called |

**Fix.** `PrefixClaim` founds a place only with most of the controllers' marks, and a node that knows of uploads never votes for a new one. A mark's name has a fingerprint of the key, and the catalog is saved by a
replica of journal 0 that has the commonest. So a key can still be changed node by node.

At first all nodes elected, and later journal 0's replicas. An independent test had two seeds found one prefix, and three of five nodes then another. The controllers don't change as nodes join.

**Cost.** Two listings from each node every 30 s. A cluster that starts with its prefix emptied uploads nothing until an operator makes its key under `owner/`.

**Tests.** `PrefixClaimTest`, and `RestorePlanTest.aNodeWithAnotherKeyLeavesTheCatalogsBackupsToTheOthers`.

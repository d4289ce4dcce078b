# A lost node ended all eviction
<!-- index: Storage | a replica that is down no longer has to show that it has the bucket -->

**Found by** an independent test of the operator's tools. It came with [the marks of each run](../../decisions/one-place-for-a-cluster.md); 0.4.0 evicts.

**How it showed.** One of three nodes was declared lost. Disks of 200 MiB then refused writes after 144 MB, all of which was in a sound bucket. So they did if a node stayed down after a run that hadn't reached the bucket.

**Cause.** Eviction waited until every replica's latest run had left its mark. A lost node's marks aren't counted, and with no spare node it stays a replica.

**Fix.** Only the replicas that run are asked. The mark of one that is down says nothing of the settings with which it will return. Most of the cluster's nodes must still share the place.

**Test.** `BucketPlaceTest.aReplicaThatIsLostOr…`.

**Cost.** None.

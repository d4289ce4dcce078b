# A cluster with more than a few hundred topics can't be restored
<!-- index: Storage | the restore's commands were four times the size that a node sends -->

**Found by** an independent test of the operator's tools. With 500 topics, 300 tenants or one tenant's 200 long ACLs, `quire restore` always failed with "a command can be at most 32768 bytes".

**Cause.** The restore cut the catalog into commands of 128 KiB, and the queue to the controller refuses any above 32 KiB. No test had restored more than a few topics.

**Fix.** Smaller parts wouldn't do, since one row can't be split: a topic with 200,000 partitions takes 800 KB. The limit guards against tenants' requests, and only an operator's restore makes these commands.
So one of those goes alone in its request, whatever its size. The old cluster has committed each of its rows, so the new one can.

**Test.** `RestorePlanTest.aCatalogWithManyRowsAndOneOfTheLargestIsRestored`.

# Replicas that have no bucket drop their copies
<!-- index: Storage | an eviction waits for every replica's mark -->

**Found by** an independent test of the operator's tools. It added a bucket by a rolling restart. The first node uploaded and evicted, and when it stopped, 1,200 of 2,400 messages couldn't be read.

**Cause.** The leader decided alone, and its followers obey an eviction whatever their settings.

**Fix.** It evicts only once each replica has left its mark under the prefix. Nodes of 0.2.0 leave none, and are trusted as before. A node that has marked the prefix and then loses its settings isn't noticed this way,
though `tier status` names it.

**Cost.** While one node has a wrong prefix, the disks of all its journals fill.

**Test.** `EvictionTest.nothingIsEvictedUntilEveryReplicaHasTheBucket`.

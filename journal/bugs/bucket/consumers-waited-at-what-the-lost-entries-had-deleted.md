# Consumers waited at messages that the lost entries had deleted
<!-- index: Storage | after an accepted loss, evicted offsets that no object has become a gap -->

**Found by** an independent test of the operator's tools.

**How it showed.** All disks came from snapshots, and the loss was accepted. Since the snapshots some messages had expired or been deleted, and so had their objects.
The old state still retained them, so consumers from the start got nothing, and the journal made no pass for any tenant.

**Cause.** A missing object was always taken for the bucket's fault, and waited for.

**Fix.** While an accepted loss holds deletions, a new leader checks that its map's evicted objects exist. If one is gone it makes the map anew, since a lost pass may have put those messages into another object.
Once five searches agree, what no object has becomes a gap (`LostStarts`). Whatever lies before such a gap stays in the bucket until deletion is resumed.

**A fault of the fix.** At first five agreeing searches sufficed. In the simulator's schedule 10000544 a bad spell of the bucket outlasted them, and sound messages were given up.
Now every gap must be in a piece from before the loss, no read may have come back garbled during the search, and the bucket must list the cluster's mark (`aBadSpellOfTheBucket…`).

**What stays.** If the gap is in a partition's earlier piece and the audit has ended, the operator must accept the loss of pieces too.

**Test.** `TieringAfterALossTest.consumersGetPast…`, whose three cases failed without the fix.

**Cost.** After a loss, each leader reads its map and lists its folder once. An object that the bucket itself has lost is given up too, if that happened before deletion was resumed, and so are its partition's earlier messages.

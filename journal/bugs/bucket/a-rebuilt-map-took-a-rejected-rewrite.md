# A rebuilt map took a rejected rewrite
<!-- index: Storage | an extent must now be read whole before it displaces another copy -->

**Found by** a test of real nodes. 0.3.0 has it too.

**How it showed.** The bucket garbled one byte of a rewrite, which was rejected, and lost a run of the map before the next try. 20 of 21 messages couldn't be read, and about 200 upload periods later their sound original was deleted.

**Cause.** `MapRebuild` took the newest object whose directory could be read, and read none of its extents. To the next thorough pass, the original was an orphan.
An upload that had failed its proof, or a copy that had decayed, could have won in the same way.

**Fix.** An extent that shares offsets with another is read whole before a new map takes it (`RivalExtents`). Those that fail are left out, and the choice is made again.
If all copies fail, the map has a gap, so that none is swept up. The price is that the partition can't be read before the gap.

**Not chosen.** Reading every extent would cover a listing that omits the original too, but a hot journal's week would be downloaded while its readers wait. Rivals are only what was lately rewritten or uploaded twice.
Deleting a rejected rewrite at once fails if the leader dies first.

**A third fault.** If the rebuild's listing also omitted the original, the rewrite seemed to have no rival, and was taken unread. That stayed open at first.
No rebuild can tell, so the guard is now at the sweep, which is what destroys the original (`Orphans`). Before an orphan with evicted messages is retired, the map's extents for those are read, unless the mark of proofs covers them.
If one is damaged, the orphan stays, the same pass copies from it, and a later one sweeps it up. Until that pass, up to six hours, the messages can't be read. A journal whose objects are all proven reads nothing more.

Making the map anew once more would have needed less code. But an orphan that has only a part of a damaged extent would then open a gap, and all before it would be unreadable too.

**Tests.** `MapRebuildTest.aRejectedRewriteDoesNotDisplaceItsOriginals`, `originalsThatTheRebuildsListingLeftOut…` and `anOrphanThatTheBucketRefusesToShowStays`.

# A bad read hid a sound object from a new map
<!-- index: Storage | the map took a rejected upload unread, since its replacement's directory had come back garbled -->

**Found by** the simulator's schedule 10000021, once other changes had shifted its timing.

**How it showed.** An upload failed its proof and was replaced. While the bucket returned wrong bytes, the journal made its map anew, and the new map named the damaged upload for evicted messages.

**Cause.** The replacement's directory failed its checksum three times, and so passed for no object at all. The damaged upload then had no rival, and one without a rival isn't read.
Reads of those messages would have failed until a thorough pass mended the object from the orphan.

**Fix.** `MapRebuild` tries every object that gave no directory once more at the end. The search counts only if an object that it had read can still be read after that.

**Test.** `MapRebuildTest.anOriginalWhoseDirectoryCouldNotBeRead…`.

**Cost.** One more small read of each run and damaged object. A store that garbles most reads at random can still cause it, more rarely, and the thorough pass then mends it.

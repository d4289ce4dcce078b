# One topic's missing object blocks its whole journal's map
<!-- index: Storage | a new map has whatever can be found -->

**Found by** an independent test of the runbooks. All nodes went back to day-old snapshots. Their map's run had been deleted since, and so had one topic's expired objects. All 480 messages of another topic in that journal were then unreadable.

**Cause.** A new map was committed only if it covered everything, in case a listing had left objects out.

**Fix.** Each piece gets the extents that reach back from its local start, once five listings agree. The old rule's purpose is kept otherwise: every pass checks the map for gaps, and
stops at one, so an object that was only unlisted is never swept. A search fails if its answer may lie in a gap, so retention doesn't take one early. The leader goes on looking for it, and commits again if that closes a gap. A flag in the journal would have needed a new format. 0.2.0 has none of those checks, so a map gets gaps only from cluster version 2.

**Cost.** A pass visits its journal's pieces once, off the engine. As before, the journal frees nothing in the bucket until the gap's records are deleted or expire.

**Test.** `MapRebuildTest`.

# A read came back empty after its replica had copied a state
<!-- index: Fetches and metadata | the piece had gone without being seen as sealed -->

**Found by** the simulator: seed 1617, on a build that wasn't released. `4ecd9dfd` has the same code.

**How it showed.** A node was paused for 4.7 s during a read of a cleaned copy. The read then ended with no message and no error, though the offset was retained.

**Cause.** The partition had moved on, and its piece had been freed. `AcrossSwaps` fails such a read if the piece that it began with is sealed. But the node had caught up by
copying a whole state, so the old object never saw the seal.

**Fix.** It looks at the piece as it is now too, and fails if that is gone or sealed.

**Test.** `AcrossSwapsTest`. The seed passes on its own build with only this change.

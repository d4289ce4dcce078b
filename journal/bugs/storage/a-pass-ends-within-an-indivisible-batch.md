# A pass that ended within an indivisible batch stopped all cleaning
<!-- index: Storage | The pass takes that batch whole, and leaves its remaining keys to the next -->

It was a known limit of keeping a batch whole whose message exceeds 8 MiB when it is compressed anew. The partition kept all its messages, and its leader logged why.

**Cause.** A pass ended at the first key that it had no room for, even within a batch. If the large message came before that key, the pass failed. If it came after, every later pass failed, since the whole batch would have overlapped the copy.

**Fix.** A pass that runs out of room within a batch that has a message of over 7 MiB ends after that batch. The keys that had no room are leftovers, which the next pass reads again.

| option | verdict |
|---|---|
| End before the batch | A batch can have more keys than a whole pass |
| Always end at a batch's end | It would give every large partition leftovers, and cluster version 1 would still need the other way |
| Do so only where the batch may be indivisible | **Chosen** |

**Wrong turns.** The first patch made messages unreadable. Its scan stopped with no batch beyond its end, which `KeyScan.trims` takes to mean that the whole open piece was cleaned. The scan now goes on to the next batch, and stops there.
The first test passed without any fix: the only message before the large one was removed in the second pass, so nothing overlapped. In the second, the producer closed the batch just after the large message, since tiny batches had taught it to expect growth.

**Left.** Like all leftovers, it needs cluster version 2. A partition whose copy already ends within such a batch stays uncleaned until the large message, or all of that batch before the copy's end, has been superseded.

**Test.** `CompactedTopicsTest.aPassThatRunsOutOfRoomForKeys…`, with the overflow at the large message and after it. Both cases failed without the fix.

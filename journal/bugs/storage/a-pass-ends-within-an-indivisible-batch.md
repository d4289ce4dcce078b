# A pass that ends within an indivisible batch stops all cleaning
<!-- index: Storage | Not fixed: taking the whole batch made messages unreadable -->

It is a known limit of keeping a batch whole whose message exceeds 8 MiB when it is compressed anew.

**Cause.** A pass ends at the first key that it has no room for, even within a batch. Such a batch can't be divided there, so the pass fails, and each later one fails at the same key.

**The attempt** is [a patch](a-pass-ends-within-an-indivisible-batch.patch). **Don't apply it as it is.** It ends the pass after such a batch, and counts the keys that had no room as leftovers.
Ending before the batch was rejected, since a batch can have more keys than a whole pass.

**How it failed.** In both runs of its test, an offset was out of range after the cleaning. The second run had read it just before. By reading, `KeyScan` then stops with no batch beyond its end,
which `trims()` takes to mean that the whole open piece was cleaned. Without the patch, a scan can't stop in that way. That explanation wasn't traced. Without the patch the test passed once, so it shows no loss, but doesn't show this bug either.
The scan should go on to the next batch, and stop there.

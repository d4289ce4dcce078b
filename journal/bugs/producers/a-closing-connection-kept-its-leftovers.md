# A connection that had to close kept its leftovers for ever
<!-- index: Producers | if its client had already left, its unread requests were never freed -->

**Seen.** One schedule with front ends ended with a buffer still held: 140 bytes of a Produce request, on a connection whose client had left a minute before.

**Cause.** A connection that must close to keep a producer's order holds its later requests back, and is dismissed once the earlier ones are answered. Dismissing did nothing if the client had left meanwhile.
Such a connection goes on with the writes that were left behind, but these were held back, so nothing ever freed them. No write was stored or acknowledged wrongly.

**Fix.** `Connection.dismissForGood` discards them, as a close would have. The schedule then passed. Its seed has since come to mean another schedule, so only the simulator's check for leaks guards this.

# A move showed an open transaction
<!-- index: Fetches and metadata | readers found a new piece before its transactions' row had come -->

**Found by** an independent test of transactions. With no fault, librdkafka's `read_committed` consumers got 22 to 96 messages of an open transaction within four moves.

**Cause.** `JournalState` put a continued or restored piece in its map, and then gave the state machines its rows. A fetch thread that came between found no row, which means "no transactions": the stable offset was the end, and no abort was listed.

**Fix.** The rows are imported first. An `Arrival` now carries its piece, since three machines looked it up in the journal: merely swapping the two steps would have dropped moved queues and the ranges of forgotten producers. Showing the piece early to the engine thread alone was the other option, but the core knows nothing of threads.
A reader that still holds a dropped piece now gets no stable messages from it, whether or not it was sealed. Nothing costs more.

**Tests.** `JournalMachinesTest.noReaderFindsAMovedPiece…` and `…ARestoredPiece…`. The simulator has one thread, so it could not see this.

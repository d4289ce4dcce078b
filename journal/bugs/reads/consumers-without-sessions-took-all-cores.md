# Consumers without fetch sessions took all of a node's cores
<!-- index: Fetches and metadata | each repeated its whole list every 50 ms; they now take turns -->

**Found by** a run at scale, in which two of three nodes were demoted in turn, and writes waited 13 s.

**Cause.** A fetch whose cursors can't be kept is answered within 50 ms, to free them. Its client then sends the whole list again at once, so a shortage of heap became one of CPU.

**Fix.** The connection's next request isn't started until it is its turn, at 100,000 partitions a second for the whole node (`CursorAllowance.reserveRelisting`). It waits in its socket.
Holding the request or its reply instead would have taken memory that writes need. A wait is at most 5 s, and at most fifty times the list's own turn, so that a short list is hardly delayed.

Three nodes with heaps of 384 MiB shared four cores. Each had thirty consumers of its 10,000 partitions, and room for eight. One run of each:

| | a write's median | its worst | cores in use |
|---|--:|--:|--:|
| Before | 219 ms | 1,323 ms | 2.6 |
| After | 34 ms | 259 ms | 1.6 |

Neither run had a demotion. The original, with a million partitions, wasn't repeated.

**Cost.** Such a consumer gets its messages up to 5 s later, and its connection's other requests wait as long.

**Tests.** `FetchTest.aConsumerWithoutASessionRepeats…`, `CursorAllowanceTest`.

# Four admitted faults, looked at again
<!-- index: Reviews and checks | uncharged reads and rewrites, reverted settings, bills during moves, and the console's redrive -->

A review of the documents collected faults that the journal admitted and the known issues didn't.

| fault | now |
|---|---|
| [Deleting topics rewrites neighbours' files](hostile-tenant-review.md#what-is-left) | By the code, no longer. A file is rewritten only if much of it was the topic's, and otherwise the records are overwritten where they lie. So the cost follows what the tenant paid to write |
| A fetch of one byte from 16 partitions reads a batch of each, and pays for one | Still so for `bytes-out`, by at most sixteen times. But each read takes its tenant's turn at the disk, and 900 such readers left a neighbour's p99 within its limit. Charging them was rejected: a default consumer of large batches makes the same reads, and would get a fraction of its quota |
| Lost metadata reverts a queue's settings | [Fixed](../bugs/queues/lost-metadata-reverted-queue-settings.md) |
| Bills fail at seven moves a second | Not reproduced: none of 6 failed during 380 moves in 40 s. Ledgers count bytes where they lie, so a bill no longer waits for moves |
| The console's redrive stops at a batch that inflates past 16 MiB | [Fixed](../bugs/queues/redrive-repeated-and-skipped-letters.md). `RedriveTest.consolesRedrive…` shows it |

**An attempt at small fetches.** [A patch](four-admitted-faults-looked-at-again.patch) lets a connection start only as many reads as its last reply could use, and doubles that while all fit.
With it, `QuotaTest.smallFetchesReadNoMore…` still read 260 batches for the 20 that were paid, of a possible 320. It counts only those that `DiskReads` drops, and most seem to be left out later, by the client's limit.
Even with that mended, each doubling would waste a read, and a new connection would start at sixteen. So it stayed out.
A whole fix needs each batch's size from the index before the read.

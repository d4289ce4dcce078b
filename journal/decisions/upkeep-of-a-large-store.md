# Upkeep of a store of terabytes
<!-- index: Storage | erasing in place, and scrubbing and sorting at rates that follow the store -->

**Problem.** Upkeep ran at fixed rates. Deleting a topic of 20 messages rewrote 940 MB, since each message condemned a 64 MiB file. An average quiet topic touches half of all
files, so routine deletions would keep a node rewriting for ever. A scrub of 5 TB took 14 days, and sorting got 8 MiB/s whatever came in.

## Erasing

| option | verdict |
|---|---|
| Rewrite faster, or batch a day's deletions | Not built. Each batch still rewrites half of the store. |
| A key for each topic | Not built. Every byte would pay, and backups of the catalog would decide when data is gone. |
| Zeros over the record, as damaged files already got | The scrub takes them for damage, and rewrites the file after all. |
| Zero the messages, and give the batch a new checksum | Not built. If the batch ever came back to life, zeros would be served as sound. |
| **A valid record of a new kind, ERASED, of the same length** | Chosen. The scrub passes it, and a read that reaches it reports a missing batch. |

[The first design](erasing-deleted-topics.md) had rejected this because a zeroed record looks like damage. That is now true only of a write that a power cut tears, and costs one file's rewrite.
A file is still rewritten if a quarter of it is deleted, counting a page for each record. `ErasingInPlaceTest` deletes 12 messages that lie in eight files: no byte is rewritten.

**Traps.**
- Tables of contents go on listing erased batches, so each later sweep found them again. Rewriting a table in place is unsafe while a rewrite has a cursor on it. The blanker remembers a sum of each file's erased addresses instead, and after a restart reads before it writes.
- A replay from address 0, after both checkpoints are lost, would have stepped over an erased entry and then thrown at the gap in positions. It now stops there, as at damage.

A sweep still reads every table, about 13 GB at 5 TB. It rests three times as long as it took. That wasn't measured at such a size.

## Rates

The scrub reads the store's size over five days, and sorting gets its backlog over two hours, each with its old rate as the least. Sorting at the log's own rate would double a disk's load just at the peak.
The policy rested 1 ms for every four files when it found nothing, which at 5 TB would have held sorting to 27 MB/s; it now rests a sixteenth of that.

## Opening

`LargeStoreBenchmark` makes 74,505 data files with their tables, on a busy machine's real disk with a warm cache.

| | three runs, ms |
|---|---|
| Before | 2,211, 2,382, 2,032 |
| Two markers looked up by prefix, instead of compiling a pattern for each name | 1,649, 1,874, 1,969 |

Listing the directory is the largest part that is left. A node walks it once more to flush recent files, now with one call for each file instead of four; that wasn't timed. Subdirectories weren't needed.

## The rules in 0.4.0

Everything read from disk is verified first, and a page that the device can't read counts as one that fails that check.
(For start-up, see [above](../../docs/internals/storage.md#starting).) A read stops before a bad or missing batch and reports its offsets, and the
node copies them from another replica. A scrub reads everything at 4 MiB/s, which is 14 GiB an hour, or as much faster as ends a pass in five days. A new pass begins
when the last has ended, but at most once an hour unless damage turns up. It notes its place every five minutes, and goes on from there after a restart. Still, on a large store
damage that no consumer reads can go unnoticed for those five days. Each checkpoint verifies a part of the checkpoint files, and replaces them if they are damaged. While a damaged index is being rebuilt, reads that need the lost part fail, and can be retried.

A record is also compared with the index entry that led to it, so a read gives only the replica, partition and offsets that
it asked for. Batches from another node are compared with the request.

**No file goes while it holds a live batch that has no other readable copy here**, since read errors can pass, and can
strike all replicas at once. A damaged file is rewritten only when each of its live batches can be read, from it or from a
mended copy. Until then it is kept (`KeptFiles`), dead bytes and all, and looked at again each second. If its table of
contents is lost too, nobody knows what its gaps held. It then stays until an audit of all partitions has found no hole, and no
batch that lies in a gap. The audit reports each of those until it is mended. A rebuild of the index comes back to a file
that it couldn't read.

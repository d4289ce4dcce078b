# A restore vouched for damaged tables and shards, and couldn't go on without lost ones
<!-- index: Storage | a restore and a take-over read tables and shards back, and `--accept-missing` keeps each piece's longest intact stretch -->

**Found by** an independent test of the operator's tools.

| How it showed | Cause |
|---|---|
| One bit was flipped in the newest copy of a table, and one in a shard's. The restore said that all was there, and `quire tier take-over` then deleted the older, sound backups | Both only asked whether each object exists |
| With those objects lost, `--accept-missing` gave a shard that never loaded. No group in it was served, listings failed, and the take-over was refused for good | The option only passed the check. The lost extents were loaded like any others |

**Fix.** The plan reads back every byte of compacted topics and groups' shards, and narrows a failure down to its extents. A take-over makes the same plan of its own backups.
With `--accept-missing`, each journal is told those extents, and restores each such piece as its longest intact stretch (`IntactStretch`). An earlier end is what any restore leaves. A later start becomes a gap, as after accepted damage.

Other topics' objects are still only looked for. They can be terabytes, every older backup names the same objects, and DeleteRecords gets past a damaged one. `quire tier verify` reads them.

| Other option | Verdict |
|---|---|
| Fall back on an older backup of that journal | It silently loses other tenants' last messages. The operator can choose that with `--as-of` |
| Keep both sides of the hole, with placeholders | They would need new objects, and a restore writes none. Readers know gaps only at the edges of pieces |
| Always cut the end, or always the start | The loss of one small object could then take a whole table |
| Have each leader read its own copies back | The question is repeated twice a second until it is answered |

**Cost.** A restore and a take-over each download all tables and shards once, through one node. Accepting a hole gives up the intact batches on its shorter side too.

**A fault of the fix,** found by a reviewer's reading. The take-over read the tables within one HTTP request, which the command gives 20 s, and the node 60 s. With large tables the command would have failed while the node went on.
A step now runs on a thread of its own, and each request waits 10 s for it (`LongSteps`).

**Tests.** `DamagedBackupTest`, all of whose cases failed before, and `LongStepsTest`.

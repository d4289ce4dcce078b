# A commit that damage hid went unnamed
<!-- index: Recovery from a loss | the preview now names it, and its messages are set aside first -->

Found by reading the known issues against the rule that a loss is never larger than what the operator was shown.

**How it showed.** Damage took a commit's marker among unlisted aborts, and an operator accepted that. [No node can then show the transaction](damage-near-an-abort-took-the-piece.md). But the preview had listed its intact messages as kept, and a cleaning would remove them as aborted.

**A second case.** Damage beside a listed abort, or an open transaction, gets a plain placeholder, and a commit there stays visible at first. Once that region's aborts are unlisted, a scan joins the commit to its producer's next abort.
In the simulator the message was read after the loss, and gone 1,360 aborts later.

**Fix.** In both cases the preview says `MAY HIDE`, with the offsets. Before it writes any placeholder, `DamageTrimmer` has all from the start of the transactions that are under way at the damage set aside (`UndecidedBatches`).
The file ends before their markers, so `quire journal given-up` prints them as `undecided`.

| Which batches | Verdict |
|---|---|
| Those within the longest unlisted abort of the damage, which is what a scan hides | Our first idea. That length grows as more aborts are unlisted, so more can be hidden later. It also misses the second case |
| The whole piece before the damage | It needs twice the piece's size free, and the journal waits for that |
| **Read the piece up to the damage, and take all from the first transaction without a marker** | Chosen. It makes no file if none is under way, or only listed aborts are |
| Write commits' markers into the hole, for the second case | The hole can have fewer offsets than there are such producers, so the file would still be needed |

**Cost.** Such a piece is read once more, 1 MiB at a time, before the other replicas copy it anyway. Damage that meets no abort and no open transaction costs nothing. The preview reads no disk, so its range begins at the piece's start.

**Left.** Batches that are only in the bucket aren't set aside. They stay there, and `read_uncommitted` consumers get them.

**Tests.** `DamagedMarkersTest.aCommit…` and `LossPreviewTest.itNamesTheOffsetsWhoseCommits…`.

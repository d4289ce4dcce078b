# Consumers wait at messages that the lost entries had deleted
<!-- index: Storage | open: its fix gave up sound messages, and was undone -->

**Found by** an independent test of the operator's tools.

**How it showed.** All disks came from snapshots, and the loss was accepted. Since the snapshots some messages had expired or been deleted, and so had their objects.
The old state still retained them, so consumers from the start got nothing, and the journal made no pass for any tenant.

**Cause.** A missing object is always taken for the bucket's fault, and waited for.

**The fix that lost** is in [the patch](consumers-waited-at-what-the-lost-entries-had-deleted.patch). While an accepted loss held deletions, a new leader checked that its map's evicted objects existed, and made the map anew if one was gone.
Once five searches agreed, it trimmed each partition up to its last gap. That lost data twice:

1. In the simulator's schedule 10000544 a bad spell of the bucket outlasted the five searches. So three guards were added: a piece from before the loss, no garbled read, and a listing of the cluster's mark.
2. With those guards, a second independent test moved a cluster to another bucket after a loss that had cost nothing. The copy lacked one object of 100 messages. Within 20 s, 700 of 800 messages were trimmed for good, 600 of them in sound objects, and `tier verify` called all sound. Release 0.4.0 waits, and serves all 800 once the object is back.

**Why it was undone.** The wrong guess was that accepting one loss covers whatever is absent later. A fourth guard, that the gap be the start of its piece, would still give up a first object that is only late.
The bug is a wait, the fix was a loss, and only an operator may accept one. A sound fix would list these offsets in the preview, and give up exactly those.

**The way out** is DeleteRecords up to the end of what `tier verify` names. An offset inside a missing object won't do, since the search for its batch reads that object.
It can take messages that a lost pass had copied into an object which the old map doesn't know. It isn't open to compacted topics or groups, which lie in the bucket only in a cluster that was itself restored.

**Tests,** in `TieringAfterALossTest`. `consumersGetPast…` is expected to fail. `deletingRecordsUpToTheEnd…` shows the way out in its three cases, and `anObjectThatIsAbsentAfterALossTrimsNothing` fails with the patch.

# A restore vouched for a partition that had come and gone between two backups
<!-- index: Storage | each journal now keeps a list of the pieces that it has dropped, and its backups carry it -->

**Found by** reading [the restore's proof](../../decisions/a-restore-proves-what-it-vouches-for.md), and shown in the simulator.

**How it showed.** A partition was first written, moved and emptied between two backups of its first journal, and its new journal had no backup since. The restore lacked messages from before its stated time, and named nothing.

**Cause.** No manifest had a piece of it, so it looked unwritten. Manifests listed removals only by topic, and only from the leader's memory, so a sibling partition or a restart of all replicas hid the drop.

**Fix.** Before a journal drops a sealed piece that has held messages, it records the piece's number and end in its state, for a day (`DroppedPieces`). Each manifest carries the list.
A restore names the topic of any piece that was dropped since the stated time, unless it has a later piece of that partition (`VanishedPieces`).

| other option | verdict |
|---|---|
| List removals by partition, from the leader's memory | A restart of all replicas forgets them. The second test shows that |
| Keep an emptied piece until a backup has it | That backup may be the one that is lost. Moves would also wait for the bucket, at 64 pieces |
| List the catalog's routes | A route shows only the latest move |

**Test.** `UnwrittenPartitionsTest.oneThatCameAndWentIsNamedThough…`, twice.

**Cost.** One kind of entry, a field in the journal's state and one in the manifest, all from cluster version 4. Each dropped piece takes 32 bytes in every manifest for a day. Backups from before then keep the weaker inference.

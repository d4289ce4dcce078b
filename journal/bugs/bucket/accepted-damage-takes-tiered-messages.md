# Accepting damage in the only copy gives up intact messages
<!-- index: Storage | placeholders take the damaged batches' place -->

**Found by** a reading of the limits that the docs admitted. Two of a journal's disks are lost, the third has a damaged batch that was never uploaded, and an operator accepts the loss.
That piece was then trimmed to just past the damage. Its earlier local messages were set aside, and those in the bucket just given up.

**Cause.** A piece's offsets have no gaps, and neither may its extents in the map. Gaps lie only between pieces.

| option | verdict |
|---|---|
| End the piece at the damage, and go on in another | The map and the store know batches by their piece's id, so one side needs a new id. That takes a new kind of entry, applied while no follower can copy the log |
| Allow gaps within a piece | Every reader, copier and uploader would have to learn of them |
| **Write a batch without messages over the damaged offsets** | Chosen |

**A wrong guess.** That was first ruled out, because its size would have to match the bytes that later batches count. Only its end has to: an object simply begins another extent there.
A returning replica's true copy does no harm either, since that replica starts afresh after the loss.

**Fix.** The leader mends each damaged batch with a marker of no producer (`Placeholders`), which clients skip. Offsets that the index has lost too get one between them. No format changes.
The part of the damage that the bucket has is evicted instead.

An independent test of this fix found that the preview still described the trim, and that `accept-loss --all` passed over such a journal, because it has a leader. `LossPreviewTest` and `GiveUpArchivesTest` now cover both.

**What remains.** Markers and groups' shards [took a second fix](../recovery/damage-near-an-abort-took-the-piece.md). Producers' archives are still trimmed, since a lost row may supersede earlier ones.
In a compacted topic, a key whose last value was damaged shows its value before that, as after any loss.

**Tests.** `TieringAfterALossTest.damageThatWasNeverUploaded…`, `DiskTroubleTest.damageInTheOnlyCopy…` and `aFileThatTheOnlyCopyHasLost…`.

# Accepting damage in the only copy gives up earlier messages in the bucket
<!-- index: Storage | open: a piece can have no gap -->

**Found by** a reading of the limits that the docs admitted. **It isn't fixed.** Two of a journal's disks are lost, the third has a damaged batch that was never uploaded, and an operator accepts the loss.
That piece is then trimmed to just past the damage, with all that the bucket holds of it.

**Cause.** A piece's offsets have no gaps, and neither may its extents in the map. Gaps lie only between pieces.

| option | why not yet |
|---|---|
| End the piece at the damage, and go on in another | The map and the store know batches by their piece's id, so one side needs a new id. That takes a new kind of entry, applied while no follower can copy the log |
| Keep the earlier side, and drop the later | Nothing can lower a piece's end but a restore |
| Write an empty batch over the damaged offsets | Its size must match the bytes that every later batch counts before it, and a returning replica's true copy would then disagree |

None was built. The objects stay until `quire tier resume-deletion`, and backups from before the loss still restore those messages into another cluster.

**Test.** `TieringAfterALossTest.damageThatWasNeverUploadedTakesNoEarlierMessagesThatTheBucketHas` is expected to fail.

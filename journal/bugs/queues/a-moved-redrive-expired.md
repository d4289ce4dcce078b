# A redrive's place expired if an operator had moved it
<!-- index: Consumer groups and queues | Only the redrive's own commits asked to be kept -->

An independent test of the operator's tools found it by reading. The manual skips letters with `quire group seek workers-redrive`. That is an ordinary commit, which expires in seven days. The next redrive would then write every retained letter again.

**Fix.** The coordinator keeps the offsets of any group whose name ends in `-redrive`. Having `group seek` ask for that would have left out Kafka's own tools. It gives a tenant nothing new, since an old OffsetCommit can ask for any retention.

An independent test of this fix found that a real consumer in a group of such a name lost its committed leader epoch at a reload, since the record with a retention time has none. So commits with an epoch are left alone.

**Test.** `GroupTimeTest.aRedrivesPlaceNeverExpiresWhoeverHasMovedIt`.

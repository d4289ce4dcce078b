# Very large messages stopped a partition's cleaning
<!-- index: Storage | their batches are now kept as they are -->

**Found by** an independent test of compaction, whose first fix left two cases.

**Cause.** A message that exceeds 8 MiB when it is encoded anew can only stay in its own batch, at its own base offset. That took a new copy each time, of which a pass had 31. And if the batch held other messages, it couldn't be done at all.

**Fix.** A marker of no producer spans the removed offsets before such a batch, so it needs no new copy. An empty batch would be Kafka's way, but some clients stall on a reply without a record.
The batch's outdated messages stay as leftovers, so their tombstones stay too. That part needs cluster version 2.

**Cost.** While such leftovers stay, their partition is cleaned again every `segment.ms`.

**Left.** A pass still fails if its map of 917,504 keys fills in the middle of such a batch.

**Tests.** `CompactedTopicsTest.aMessageThatFitsOnlyAsItsProducerCompressedIt…` and `aMessageOfExactlyTheLargestSize…`.

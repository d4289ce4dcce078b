# The stable offset came with the end's epoch
<!-- index: Fetches and metadata | ListOffsets lowered the offset for read_committed, but kept the leader's epoch -->

**Found by** an independent test of transactions. After a move with a transaction open, ListOffsets gave offset 0 with epoch 2, though that message has epoch 1.

**Cause.** The answer for the end was made first, and only its offset was then lowered.

**Fix.** If the stable offset is before the end, and the partition retains messages of an earlier epoch, the index is asked for the batch there. That costs one look-up, which may fail retriably like a search by time.

**Test.** `OffsetLookupTest.theStableOffsetComesWithTheEpochOfItsMessage`.

# Three sound copies were evicted for a damaged object
<!-- index: Storage | an ordinary eviction reads the whole object back again; only a rebuild trusts the first proof -->

**Found by** a review of the changed tests, and shown on real nodes by an independent test.

**How it showed.** One byte of an object went bad after its read-back. Half a minute later its messages were evicted, and 50 of 5,000 were unreadable for good. 0.3.0 had mended the same damage from the disks.

**Cause.** [Proving an upload once](../../decisions/proving-an-upload-once.md) left an eviction only the object's last frame to read, and deleted the test that showed the difference. A read just after an upload may come from the store's cache.

**Fix.** `EvictionRound` reads every byte that it is about to evict, in the background budget of proofs, whose floor now counts each written byte twice. Only an eviction for a replica that is being rebuilt trusts the proof:
reading an hour's messages would take longer than copying them. One for a disk that is short of space reads whole.

**Tests.** `EvictionTest.anObjectWithOneDamagedByte…` is back, and failed without the fix. The simulator's schedules flip a bit after the proof again. They flip it back if the journal then starts a rebuild.
`ProofTest.theNextLeaderEvictsProvenObjects…` now has a rebuild, with the same limit on the bytes read.

**Cost.** Each byte is downloaded twice instead of once. By [the earlier measurement](../../decisions/the-buckets-last-costs.md) of a checked GET, that is 0.6 µs a KB on the leader, or about 3% of a node's CPU for each message. Under the standard workload [it is 6%](../../experiments/the-runs-of-0.5.0.md).
The bill for 30 nodes gains about $60 a month in GETs, since the read before an eviction takes one for each 8 MiB.

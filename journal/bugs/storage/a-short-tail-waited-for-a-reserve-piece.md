# A short tail waited for a piece of the reserve
<!-- index: Storage | 75 bytes kept a node with a full disk out, beside a piece that was kept for checkpoints -->

**Symptom.** `OldDisksTest.aFullDiskDoesNotKeepItOut…` with 200 messages failed once the engine's tick was spread over turns. It had passed by a race.

**Cause.** The node has five pieces, and something else takes whatever its start frees. Its first writes left the two that are kept for checkpoints. So it couldn't set its undecided tail aside, couldn't follow, and never heard of the trims that would have freed its disk.

**Fix.** A tail of at most an eighth of a piece may have one of those given up for it. The other is never lent. The cost is that checkpoints have one piece less if something else takes the rest of this one too.

A first guess, that a piece for the state was left and could be lent, was wrong. Raising the test to 400 messages would have passed too, but only by a larger reserve.

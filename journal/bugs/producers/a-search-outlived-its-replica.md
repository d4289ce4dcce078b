# A search for aborts outlived its replica
<!-- index: Producers | a deposed leader read the markers from a cleaned copy, and showed an aborted message -->

**Found by** the simulator's seed 1296, once other changes had shifted its schedule. By reading, 0.3.0 has it too.

**Cause.** A leader had read a compacted topic's batches for a consumer of committed messages, and was looking for their markers when it was paused. It woke as a follower, and its replica was replaced by a copy in which those offsets
had been cleaned. The search read that copy, found no marker, and took the transaction for committed. It checks after each read that its batches haven't been cleaned, but it asked the state that it had begun with.

**Fix.** That check asks the replica's present state. The search then fails, and the consumer asks again.

**Test.** `AbortSearchesTest`, which doesn't depend on a seed.

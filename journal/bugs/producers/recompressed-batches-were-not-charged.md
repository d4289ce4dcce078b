# Recompressed batches on slow disks ended a node
<!-- index: Security and isolation | a write was charged as sent, and kept as stored -->

Found by an independent test of limits.

**How it showed.** Six pipelining producers sent gzip that inflates 64 times to a topic with `compression.type=uncompressed`. With flushes of 400 ms the leader ran out of heap in 7 s, with 9 MiB counted as held.

**Cause.** A request's reservation was for its bytes as sent. Each batch was then replaced by its recompressed form, which waited for the engine uncharged. The list of messages that a refusal blames was uncharged in the same way.

**Fix.** Before a batch is read again, its request's reservation grows by the most that can come of it, which the first check has measured. It then shrinks to what did come.
That alone isn't enough: an overdraft may grow without limit, and one request can hold thousands of batches. So a request that has made 8 MiB waits for those appends before it makes more.

**Rejected.** Charging after the rewrite: each of a tenant's thousand connections would hold one uncharged batch of up to 8 MiB while it waited.

**Tests.** `InflatingWritesTest`, `AdmissionTest`.

**Cost.** None for writes that are stored as sent. A request that inflates beyond 8 MiB takes a commit for each 8 MiB.

# Samples took a hang-up for an outage
<!-- index: Storage | the benchmark's failed requests were samples of objects that it had emptied, and real damage in MinIO raised no alert -->

**How it showed.** Each longer run of `benchmarks/service` counted about 110 failed requests to the bucket.

**Cause.** The benchmark empties objects after 40 s, to save memory, and samples read them. MinIO finds that its own checksum fails only after it has begun to answer, and hangs up.
A node's log named the first object of a journal, and "the server has closed the connection". Each sample is tried four times, which fits 15 hot journals and two rounds.

That also showed a fault of ours. A hang-up counted as an outage, and the next request that succeeded ended the warning, 0.1 s later. So in MinIO, samples never reported a decayed object.

**Fix.** A block that is refused in three rounds running, while the bucket lists its keys, counts as damaged, as it already did for proofs and evictions.
The benchmark sets the new `bucket.sample.blocks` to 0, since its objects really are damaged. `benchmarks/bucket-speed` keeps its objects and its samples.

**Not chosen.** Keeping all objects would take 150 GB in a search. A retention of 30 s would have the nodes rewrite objects, which a week's doesn't.

**Tests.** `SamplingTest.anObjectThatTheBucketAloneRefuses…` and `anOutageIsNotTakenForDamage`.

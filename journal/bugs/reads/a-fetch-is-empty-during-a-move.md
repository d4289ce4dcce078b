# A fetch of a retained offset got neither messages nor an error
<!-- index: Fetches and metadata | each way of withholding records had to remember to say so, and two didn't -->

**Found by** an independent test of the core: 30 times in 28 moves, with a bucket and fetches that don't wait. The same answer when memory stayed short was a known issue.

**Cause.** A partition whose download had ended, but which was by then between two of the node's journals, was refused neither as waiting for the bucket nor as arriving. Each reason for withholding records had a refusal of its own, and memory had none.

**Fix.** One last check words the rule: if a reply has no records at all, every partition that has messages at its cursor gets a retriable error. A throttled tenant's doesn't, as in Kafka.

**Cost.** A consumer that is turned away for lack of memory backs off, and Java's asks for metadata.

**Tests.** `FetchFromTheBucketTest.aFetchWhosePartitionMoves…`, and `FetchTest.aFetchIsNotEmptyThoughMemoryStaysScarce`, which was expected to fail.

# Some state was admitted whatever the nodes' heaps
<!-- index: Storage | followers report what they hold, and transactions' limits follow the heap -->

**Found by** an independent test of load and size, and a review of [the first fix](written-partitions-exhaust-the-heap.md), both by reading.

**Cause.** Transactional ids could take 16 MiB in each of 30 journals, and open transactions 8 MiB in every other. A queue's start opened a partition without asking. And a leader counted only what it held itself,
though a follower must apply whatever is committed.

**Fix.** `HeapWatch` counts partitions, queues, transactional ids and open transactions over all of a node's replicas. Beyond a fifth of any share, it tells its leaders twice a second. Each of them admits by the fullest replica.
Tenants that hold little go on for a while after the others are refused, so one tenant can't take a share from all.

An even part for each journal would need no messages. But it refuses a tenant whose journal is busy while the heap is nearly empty.

An independent test of the fix grew a topic on full heaps, and the refusal of one queue ended all its group's workers. An added partition's refusal is now only tried again.

**Cost.** A node with the default heap holds about 350,000 transactional ids. The report needs cluster version 2.

**Tests.** `HeapLimitsTest`, `IdLimitsTest.fullHeaps…` and `OpenBytesTest.fullHeaps…`.

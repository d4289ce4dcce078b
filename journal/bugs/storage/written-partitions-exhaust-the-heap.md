# Written partitions exhausted the heap
<!-- index: Storage | nothing was refused for the nodes' memory -->

**Found by** an independent test of load and size.

**How it showed.** Tenants within their quotas made partitions, and wrote once to each. Three nodes of 256 MiB all died at 948,000, and one of 1 GiB at 3.5 million.

**Cause.** The only limits were the cluster's ten million partitions and 1.5 million topics.

**Fix.** `HeapLimits` allows a written partition for each 768 bytes of the smallest replica's heap, where death came at 283. A leader refuses a partition's first write beyond that.
The controller refuses topics likewise. A topic's cost wasn't measured: its limit is three and a half times the manual's advice.

Refusing partitions at their creation would give an earlier error. But an unwritten one takes four bytes, and clusters with millions of those work.

**Later.** [Followers and queues' starts](state-outgrew-a-followers-heap.md) were left out at first, and so was [a node that was full already](a-full-node-died-at-each-start.md).

**Test.** `HeapLimitsTest`.

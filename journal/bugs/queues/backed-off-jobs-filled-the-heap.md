# Jobs that backed off filled the heap
<!-- index: Consumer groups and queues | The queues' budget ignored the heap, and a range took four times its weight -->

An independent stress test ended nodes of 512 MiB with six to ten tenants who released every second job. They ended again at each restart.

**Cause.** Each journal allowed 8 MiB whatever the heap, and counted 33 bytes for a range that took over 100 in a `TreeMap`.

**Fix.** `OffsetMap` keeps runs in arrays, at 20 bytes each, and shares equal values, which also lets a node that is already full start. `QueueBudget` gives a journal an even share of a sixteenth of its smallest replica's heap.

**Wrong guesses.** Even shares alone stopped one tenant at 7,900 unfinished jobs on small nodes that held nothing else, so a journal may borrow while its node holds little. A journal that had borrowed was then beyond
the limit up to which other tenants are assured their 16 KiB, so that limit now looks at the node too.

**Cost.** Small heaps allow fewer unfinished jobs than before. Borrowing goes by the leader's total, which only approximates its followers'.

**Tests.** `QueueTest.unfinishedMessagesAreBoundedByTheNodesHeaps` and `OffsetMapTest`.

# A node that was full of partitions died at each start
<!-- index: Storage | checkpoints were built in the heap, and replaced states were never freed -->

**Found by** an independent test of load and size.

**How it showed.** 0.2.0 took 946,000 written partitions on three heaps of 256 MiB, and died. On those disks, this build lost the same one node at each start.

**Causes**, from a heap dump of each death. The partitions themselves took 195 MB.

| what ended it | change |
|---|---|
| It had died while renewing its checkpoint, so it encoded all its states at once | Beyond 1 MiB they wait outside the heap |
| It was simply full | A partition takes 32 bytes less. One with evictions or a size limit takes 8 more |
| States under 4 MiB all shared one frame, which is built in the heap | Those outside the heap get a frame each |
| It held many of its 45 states twice. The store kept its recovery, and so every state that it had loaded, for as long as it ran | The recovery is dropped once the store is open |
| The checkpoint writer kept a replaced state until the next checkpoint | It refers to it weakly |
| Journals that were short of copies all caught up at once, each with the leader's state beside its own: 40 MB | With half as many partitions again as a heap admits, they go one at a time, and those that wait don't ask for trims |

**A wrong guess.** We took the last cause for the only one. With just that mended, the node still died, and its dump showed the states under `DiskRecovery`. That leak cost every node that caught up after a restart.

**To repeat it,** fill three nodes with 0.2.0, and let one fall behind. Restart all, and kill a second as soon as the first is ready. Without that, our 947,000 partitions started even before these changes.

**Tests.** `LargeCheckpointTest.statesThatAreLargeOnlyTogether…` and `.aStateThatWasLoadedAtTheStart…`, and `CatchUpBudgetTest.onlyAnOverfullHeap…`.

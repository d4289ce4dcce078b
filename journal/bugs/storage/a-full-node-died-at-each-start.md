# A node that was full of partitions died at each start
<!-- index: Storage | it held its states twice, at a checkpoint, after a restart and while catching up -->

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
| Journals that are short of copies all catch up at once, each with the leader's state beside its own: 40 MB | With over 1.5 times the partitions that it would admit, a node catches up one journal at a time |

**The last row** showed when a node had fallen behind, all restarted, and another was killed as soon as the first was ready. We first took it for the only cause, and with just that change the node died of the leak under `DiskRecovery`.
With both it died once more, with 28 MB that we never traced, so the change stayed out for a while. That hasn't happened again.

A third fill had 948,000 partitions. Without the change the node died, with seven second states of 6 MB each. With it, it lived in every run, with at most 222 MiB left after a full collection.

A catch-up that gets nowhere gives up its turn, but keeps its second state. So at most three may be in that condition before the others wait for them.

**Cost.** On such a node, journals that are short of copies wait for each other: up to 70 s for all 45 in these runs, on three shared cores. Other nodes are unaffected.

**Tests.** `LargeCheckpointTest.statesThatAreLargeOnlyTogether…`, `.aStateThatWasLoadedAtTheStart…`, `CatchUpTest.nodesWithOverfullHeaps…` and `CatchUpBudgetTest`. Filling nodes with 0.2.0 takes minutes, so no test does.

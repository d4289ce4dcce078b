# A node that was full of partitions died at each start
<!-- index: Storage | partly mended: replaced states are freed, but catching up can still need more -->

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
| Journals that are short of copies all catch up at once, each with the leader's state beside its own: 40 MB | **None.** [A patch](a-full-node-died-at-each-start.patch) has them go one at a time |

**What is left.** A second fill, of 947,000 partitions, started with 256 MiB even before the last two changes. But a node still dies if it has fallen behind, all restart, and another is killed as soon as the first is ready.
We took the last row for the only cause. With just that patch the node died, and its dump showed the leak under `DiskRecovery`, which cost every node that caught up after a restart.
With both it died again, with no state held twice, but with 28 MB more than usual that our count gave to no field of Quire's. That is the next thing to trace. The patch stayed out, since it saves no node by itself.

**Tests.** `LargeCheckpointTest.statesThatAreLargeOnlyTogether…` and `.aStateThatWasLoadedAtTheStart…`. The rest needs nodes that 0.2.0 has filled, and has no test.

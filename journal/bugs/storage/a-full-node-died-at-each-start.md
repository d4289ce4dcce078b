# A node that was full of partitions died at each start
<!-- index: Storage | partly mended: checkpoints leave the heap alone, but catching up still needs more -->

**Found by** an independent test of load and size.

**How it showed.** 0.2.0 took 946,000 written partitions on three heaps of 256 MiB, and died. On those disks, this build lost the same one node at each start.

**Causes**, from a heap dump of each death. The partitions themselves took 195 MB.

| what ended it | change |
|---|---|
| It had died while renewing its checkpoint, so it encoded all its states at once | Beyond 1 MiB they wait outside the heap |
| It was simply full | A partition takes 32 bytes less. One with evictions or a size limit takes 8 more |
| States under 4 MiB all shared one frame, which is built in the heap | Those outside the heap get a frame each |
| It held 1.25 million partitions, so about 15 of its 45 states twice. Presumably it was catching up | **None** |

**What is left.** That node still dies with 256 MiB. With 384 MiB all three were ready, took writes and deleted a topic, in one run. The next thing to try is to bound the states that are copied at once by the heap, and to look for
replaced ones that are kept too long.

**Test.** `LargeCheckpointTest.statesThatAreLargeOnlyTogether…`. The rest needs nodes that 0.2.0 has filled, and has no test.

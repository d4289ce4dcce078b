# The bucket's pool took the replies' memory
<!-- index: Storage | with a heap of 256 MiB, large messages and a slow bucket, nodes ran out of direct memory -->

**How it showed.** With `-Xmx256m`, messages of 8 MB, readers of the bucket, slow PUTs and a paused node, nodes ran out of direct memory, and two exited. 0.3.0 passed.

**Cause.** The JVM allows as much direct memory as heap. [Objects had moved there](../../decisions/objects-off-the-heap.md), in a pool that kept half of that and could grow beyond it.
Requests, replies and links took about 200 MiB in this test, whatever the heap.

| the pool may take | peak of 256 MiB, one run each |
|---|---|
| Half, or more | Ran out |
| A quarter, and then from the heap | Ran out |
| **A quarter, but a 16th of a heap this small** | 222 |

**Fix.** The last row. It is a quarter from 512 MiB on. Since 222 is close, the launcher also allows 512 MiB of direct memory to a smaller `-Xmx`.

**Not chosen.** Memory that the JVM doesn't count would have to be freed by hand, and Netty reads it by its address.

**Tests.** `BufferPoolTest.beyondItsLimitItLendsFromTheHeap…` and `LauncherTest.onlyASmallHeap…`. No test runs the whole case.

# The links ran outside the engine's guard, and nobody added up direct memory
<!-- index: Threads and CPU | a task that threw could stop all hot traffic silently -->

**Found by** a review of the design, by reading. It was never seen on a node.

**Cause.** `PeerLinks` and the pacer were given the bare loop. Netty logs what a task throws, and drops what a scheduled one does. After one failed step the pacer believed itself scheduled, and no hot or bulk byte left the node again.
The likeliest thrower was an allocation of direct memory: the pools shared one JVM limit, and each link that wasn't read could hold 64 MiB more, so a silent zone could pass it.

**Fix.**
- `PacedLoop` hands whatever any task throws to its owner. The engine's loop and the hot ones halt the node. The clients' loops log it, since no tenant's request may end a node.
- `DirectMemory` adds up the pools at the start. What is left is the links' budget, and a limit that leaves under 32 MiB is refused. Past three quarters of that budget, a link that holds 1 MiB takes no more. The check alone wouldn't do, since the links' part grew with the number of nodes.
- `BufferPool` refuses a buffer that is given back twice.

**Cost.** One small object for each task on a loop, which wasn't timed. A node that is started with too low a `-XX:MaxDirectMemorySize` no longer starts.

**Tests.** `PacedLoopTest.whatAnyKindOfTaskThrows…`, `DirectMemoryTest`, `StalledConnectionTest.linksThatAreNotRead…` and `BufferPoolTest.aBufferThatIsGivenBackTwice…`.

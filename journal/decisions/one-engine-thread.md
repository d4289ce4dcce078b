# One engine thread for all of a node's journals
<!-- index: Threads and CPU | one thread for all of a node's journals -->

**Problem.** The plan was a small pool of threads, each owning some journals. But most batches are a single 1 KB message,
so the cost of a request is system calls and thread wake-ups, not work on the bytes. And three things are shared by all of
a node's journals anyway: the log and its flush, the link to each other node, and the window that tenants share.

**Options.** This was decided by counting, before there was anything to measure.

| | hand-offs for one write, leader and one follower | shared state |
|---|---|---|
| A pool of journal threads, with separate loops for peer sockets | 10 | the log, the links and the window all need locks or queues |
| One thread that owns the journals and the peer sockets | 6: to and from the front end, and to and from each flusher | none |

At the target, a node takes 50 MB/s from producers and 100 MB/s from leaders, in a few thousand batches a second. Copying
and checksumming that a few times is a fraction of one core. Parsing, validating and answering clients, which do grow with
connections, stay on the front end's own loops, and fresh reads don't pass through the engine at all.

**Chosen:** one thread. It also makes the whole node a deterministic function of its inputs, so the simulator runs the
engine as it is, not just the replication rules. Batching needs no timer: sending and flushing wait until the thread has
seen all its input (`SendScheduler`), so they are immediate when idle and shared when busy.

**The price** is a ceiling of one core's worth of replication for each node. A machine with many cores and a disk of
several GB/s should run several nodes. [That was measured later](what-binds-the-engine.md#the-ceiling).

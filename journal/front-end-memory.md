# Whom the front end pauses

**Problem.** Requests and replies must fit a small heap whatever clients send, and the pause must fall on whoever caused
it. With one pool that stops all reading when it is empty, a flood stops the quiet tenants too.

**Chosen.** Each event loop has its own accounts, so none needs a lock. A connection may hold a quarter of what is free,
so the heaviest stop first. One that holds under 32 KiB may overdraw. Replies shrink in the same way.

| considered, by argument only | why not |
|---|---|
| Reserving a frame's memory on seeing its length | Four bytes would hold 32 MiB. We reserve once 4 KiB has come, and drop a holder that stalls for 3 s while others wait. |
| Charging bytes as they arrive | Many half-read frames can fill the account, and then none can finish. |

**A wrong first version** (6a9a49c) had one account for all APIs, charged at the frame's size. Parsed requests are many
times their frames, so it bounded nothing; and charged truly, one ListOffsets for every partition would have paused all
large writes on its loop. Questions now have an account of their own, at 16 times their frames, and the large ones are
parsed and answered on another thread. This was seen in review, not in a run.

**Measured** on three nodes with 512 MB heaps, 150,000 partitions and 10,000 messages a second. One short run each, on a
32-core machine whose load average from other work was 57 to 94.

| beside the standard workload | quiet ack p99 | |
|---|---|---|
| Nothing | 23.7 ms | |
| All metadata and all first and last offsets, every 2 s | 21.9 ms | A sweep took 0.6 s, and 0.8 s at worst. |
| A neighbour sending tiny requests | 63.2 ms | Its own p99 was 92 ms. |
| A neighbour flooding | 174.1 ms | Its own p99 was 1,516 ms. The generator reported itself a bottleneck. |

Every message was verified and no node ran out of memory. The flood's figure misses the 100 ms that we want, and this run
can't say how much of that is the front end, the shared disk or the generator.

## What outlived its request

Reading the code turned up two things that were kept after their request's memory had been given back. Neither was seen
in a run.

- A fetch session allows 400 bytes for each cursor, but a cursor keeps its topic's name, and the protocol lets that be
  32 KB. A session that names something longer than any topic is now declined, like one that doesn't fit.
- `RefusedBatches` dropped old refusals only when the same connection wrote again, so a silent client could leave
  10,000 of them, with such names, until its idle timeout. An alarm now sweeps them, and long names aren't kept.

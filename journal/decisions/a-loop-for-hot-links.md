# A loop for hot journals' sockets
<!-- index: Threads and CPU | hot connections leave the engine's thread when it is full; hot entries gather when CPU is short -->

Rounds and guests have since [been deleted](a-thread-for-every-loop.md).

**Problem.** The engine's thread bound the ceiling of three nodes, and over a third of it was TCP, copies and checksums for hot journals.

| option | verdict |
|---|---|
| Move those connections with their encoding and the `Shaper` | Not built. Probes go on another lane, and would no longer leave ahead of the bytes whose queue they measure |
| **Move only the sockets, TLS and decoding** | Built (`HotLoop`). The engine still copies each batch into its frames |

The new loop is a guest of the engine's thread, like the clients' loops, so it costs one more poll in a round until that thread is full. A connection moves once it has been greeted, and nothing is written to it meanwhile.
At the ceiling it took 0.6 of a core on each node. That run carried 748,000 msgs/s, on a machine whose ceiling for single messages was 67,000 where others give 105,000.

## An engine that is behind

At both ceilings the engines were only 81 to 87% busy. A full engine reads its sockets twice in a row, so the first step of its next round is short, and it then waited up to 0.54 ms for the flush.
It now skips that wait until a round ends on time. This came from reading the code, and wasn't timed alone. [The summary](../experiments/cost-with-a-shorter-tail.md#the-summary) has the ceilings with both changes.
The ceiling of single messages was 110,000 both before and after, with engines 87% and 83% busy. **So it shows no gain there**, and what else holds those engines back wasn't found.

## Thirty nodes on twenty cores

A profile of eight starved nodes showed them out of rounds for almost half of their work. A peer's pause of 100 ms ended the rounds, just when they were most needed. They now last through half a second if CPU is short.

Hot tenants may wait a second, so hot entries also gather before they are sent. We expected that to save a quarter of the CPU. These are successive windows of 8 s at 650,000 msgs/s, while the compiler was still finishing:

| gathering, ms | longest round, ms | engines' and their guests' cores | the median second's quiet p99, ms | hot read p99, ms |
|--:|--:|--:|--:|--:|
| 20 | 3.5 | 14.9 | 39 | 143 |
| 0 | 3.5 | 14.4 | 47 | 99 |
| 10 | 3.5 | 14.5 | 32 | 99 |
| 40 | 3.5 | 14.3 | 27 | 148 |
| 20 | 2 | 14.4 | 31 | 132 |
| 20 | 5 | 14.2 | 29 | 131 |
| **20** | **3.5** | 14.1 | 24 | 127 |
| 0 | 3.5 | 15.0 | 29 | 60 |

**The guess was wrong**: it gains 6% at best, and eight nodes on a shared machine gave 8 to 18%. It stays because it costs hot tenants nothing unless CPU is short.
Probably quiet writes and bytes take most of the time there, and not hot batches: on thirty nodes a quiet write shares few packets.

A run at 830,000 met a host that withheld over a third of the machine's CPU. It fell a minute behind, and 12 million messages expired unread. None was lost, repeated or reordered. The two ceilings of that hour, 505,000 and 37,000, were disturbed too.

## The other controls

`Shaper` and the adaptive window stay. Switching them off gained a tenth of the ceiling before the sockets moved, and wasn't tried again. Their own entries show what is lost without them on [a full link](pacing-bulk-bytes.md)
and [a slow disk](a-window-that-sizes-itself.md). `BacklogPace` has [its comparison](pacing-backlog-reads.md) too, and wasn't switched off again.

# Holding hot tenants back in an overload
<!-- index: Threads and CPU | a small window spares quiet tenants but costs a third of the ceiling; turns at reading gained nothing. Neither is in the product -->

**Problem.** When hot tenants offer more than the nodes carry, quiet tenants' p99 rises severalfold. It should stay under 100 ms, and the ceiling should not fall.

**Method.** `bin/failover peak` with six nodes of two cores, TLS, and 2,000 tenants on their own connections. A second generator adds 500,000 messages a second.
The machine was busy with other work, and each figure is one trial. The p99 is that of the median second.

| | steady rate | quiet p99, ms: calm, overloaded | carried |
|---|--:|---|--:|
| fb46cb6d | 200,000 | 56, 137 | 509,000 |
| The same with `window.bytes=1MiB` | 130,000 | 40, 64 | 337,000 |

So a window that closed until quiet writes met a fixed aim would work, at a third of the ceiling. It would also leave hot tenants behind for good on machines that stall,
[as an earlier one did](a-window-that-sizes-itself.md#stalls-are-not-queues). It wasn't built.

**Turns at reading** ([the patch](holding-hot-tenants-back.patch)) need no control loop. A front-end loop reads only so many bulk bytes between two looks at its sockets,
and other large senders stand in line with their bytes still encrypted. The loop never sleeps while any waits. These were switched every 7 s in one overload, at a steady 130,000:

| bulk bytes in a round | large batches in flight | quiet p99, ms | MiB/s appended |
|---|---|--:|--:|
| No limit | 16 MiB | 72 | 466 |
| 256 KiB | 16 MiB | 53 | 465 |
| 1 MiB | 16 MiB | 85 | 534 |
| 256 KiB | 2 MiB | 58 | 396 |
| No limit | 2 MiB | 62 | 465 |
| 256 KiB | 4 MiB | 46 | 386 |

The limit of 256 KiB has the three best delays, but also the two lowest rates, and the rows differ by little more than the seconds within a row do.

A second trial switched four times through three settings, 6 s each, on three nodes of four cores, with 200,000 steady and 800,000 added:

| bulk bytes in a round | quiet p99 in each turn, ms | MiB/s appended in each turn |
|---|---|---|
| No limit | 117, 90, 49, 88 | 368, 522, 497, 396 |
| 512 KiB | 132, 81, 84, 69 | 570, 460, 461, 519 |
| 256 KiB | 138, 155, 68, 46 | 533, 413, 400, 521 |

That shows no gain, so it was left out. Without it, the median second's p99 is under 100 ms in most turns, but not in all.

**A wrong guess** was that the front-end loop is what saturates. It was under half busy, and a node used about 1.4 of its two cores.
Half of a quiet write's p99 passed between its admission and its commit.

**Left as it was.** The two windows stay apart, since [on a full link](pacing-bulk-bytes.md) hot journals' bytes would otherwise take the room of quiet ones. Each still learns its target.

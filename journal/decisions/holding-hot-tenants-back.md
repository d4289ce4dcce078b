# Holding hot tenants back in an overload
<!-- index: Threads and CPU | one window size follows the fixed aim; in a surge quiet writes wait for a core, so only a window of a batch or two helps -->

**Problem.** When hot tenants offer more than the nodes carry, quiet tenants' p99 rises severalfold. It should stay under 100 ms, and the ceiling should not fall.

**Chosen.** One `WindowSize`, steered by the aim that background work already follows. [Load control](../../docs/internals/load-control.md#overload) has the rules.
It replaces `AdaptiveTenantLimit`, `HotWindowSize` and `QuietWindowSize`, which [learnt their target](a-window-that-sizes-itself.md).

## Where a quiet write waits

`bin/failover peak` with six nodes of two cores, 110,000 messages a second, and 420,000 more in the surge. A patched build timed each stage, and its window's least size was switched every 7 s.
Other work shared the host, which made one core's speed vary about twofold. The times are in ms, and are medians of five seconds.

| least size | hot bytes in flight | MB/s a node | cores | until admitted, p90 | then until committed: p50, p90, p99 | the client's p99 |
|---|--:|--:|--:|--:|---|--:|
| No surge | 0.2 MiB | 20 | 1.2 | 2 | 8, 14, 36 | 48 |
| 16 MiB | 6 and 10 MiB | 92, 74 | 1.9 | 5, 4 | 21, 45, 87 and 18, 35, 59 | 114, 88 |
| 4 MiB | 5 and 6 MiB | 80, 73 | 1.8 | 4, 5 | 18, 44, 63 and 20, 43, 74 | 112, 121 |
| 2 MiB | 3 and 6 MiB | 64, 55 | 1.8 | 5, 3 | 20, 43, 66 and 15, 28, 48 | 108, 75 |
| 1 MiB, and a batch for each journal | 2.3 MiB | 67 | 1.7 | 5 | 19, 43, 71 | 111 |

- **It waits for a core, and not behind hot bytes.** Four times as much in flight changed nothing, since hot entries have their own links. The engine and the clients' loop each waited for a core for 0.3 to 0.5 of the time, against 0.1 when calm.
- **So only a window that leaves cores idle can help.** That takes less than one batch for each tenant, or even for each journal. The least size is now 512 KiB, and bounds a node's large batches in hot journals together.
- **Nothing was added before decryption.** A hot write's median wait for the window was under 5 ms, since clients have few requests in flight. The backlog stays in them, and request memory stops those that send more.

With that, on a calmer host, the median second's p99 was 65 ms and the worst 132, against 25 when calm. The nodes carried 449,000 a second, and no share was cut.
That was before most commits had to be late, and wasn't repeated since. The medians above are under the aim, so the window would now seldom close for want of CPU alone.
**Nor does it show the window's gain:** quiet writes were on time for most of that surge, so it was mostly open. The cluster then counted as full for only 11 s, and 24 partitions moved.

## Options, and wrong guesses

| option | verdict |
|---|---|
| The aim alone | On three nodes of one core, quiet writes were late with no surge. A window of 256 KiB then carried less than the steady load, and they stayed late. Hence the respite after closing in vain |
| Closing for a late tenth of quiet writes, with a respite only after 30 late ticks in a row | Built first, and wrong. On six separate machines commits had a p50 of 19 ms and a p99 of 400, whatever the load. Most ticks were late, but never 30 in a row, so the window stayed nearly closed. 260,000 of 300,000 a second were carried while cores idled. With a respite that counts ticks in all, everything was carried. Now most of a tick's commits must be late, too |
| A floor of twice the usual rate | By argument: that rate is unknown after a start, a move or an outage, which is when a backlog must be made up |
| Learning the delay at the least size | That was the old rule |
| Closing the gate for large batches in quiet journals too | Built first. A quiet tenant's batch of 64 KiB then took turns with a flood's |
| Forgetting the fastest commit after a minute, as before | Behind a steady flood no commit is fast, so the aim would rise each minute. That time no longer counts |

**Cost.** One flood on a slow disk used to be held to 8 ms or twice the bare delay, and may now fill the aim. In `InFlightWindowTest`'s model of 50 MB a second, a quiet write waits up to 50 ms instead of 20.
On a node that has seen no calm commit before the flood, it waits up to 80 ms. A review found that the tests had stopped covering that start, and one does again.

## Earlier trials

`bin/failover peak` with six nodes of two cores, TLS, and 2,000 tenants on their own connections. A second generator adds 500,000 messages a second.
The machine was busy with other work, and each figure is one trial. The p99 is that of the median second.

| | steady rate | quiet p99, ms: calm, overloaded | carried |
|---|--:|---|--:|
| fb46cb6d | 200,000 | 56, 137 | 509,000 |
| The same with `window.bytes=1MiB` | 130,000 | 40, 64 | 337,000 |

So a window that closed until quiet writes met a fixed aim would work, at a third of the ceiling. It would also leave hot tenants behind for good on machines that stall,
[as an earlier one did](a-window-that-sizes-itself.md#stalls-are-not-queues). It wasn't built then.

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

The two windows stay apart, since [on a full link](pacing-bulk-bytes.md) hot journals' bytes would otherwise take the room of quiet ones.

## The rules in 0.4.0

| most quiet writes | each window |
|---|---|
| are on time | Grows to what it commits in half a second: from a quarter of `window.bytes` to all of it |
| have been late for three ticks | Shrinks by 30% a tick, to a 32nd of `window.bytes` |
| have been late for ten ticks in all, though it is nearly closed | Is at least a quarter for 30 s, since busy tenants aren't the cause |

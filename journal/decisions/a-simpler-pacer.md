# A simpler pacer
<!-- index: Threads and CPU | what each of the links' loops gains, why a window of bytes in flight lost, and a pacer with half the constants -->

**Problem.** On thirty machines, after an outage, commits slowed fivefold with a core idle. [The pacer](pacing-bulk-bytes.md) was the one loop that had ever been measured to bind, and a review suspected
that it took a receiver's wait for CPU for a full network. It had 46 constants, and no repeatable test ran it with the other loops. We wanted a far simpler one that can't cut a link which isn't full.

**How it was measured.** Three nodes of two cores, with `bin/failover peak` and its new step `links`, which passes their packets through a queue in another process. The machine was busy with other work, and
each figure is one step of 8 to 12 s, so trust only large differences. "Quiet" is the median second's p99 in ms, and about 20 when calm. The model is `PacerTest`'s, with more kinds of noise.

## What each loop gains

| messages a second; quiet | no pacer | 0.4.0 | now |
|---|---|---|---|
| 160 Mbit/s, which the load fits | 20,000; 22 | 20,000; 23 | 20,000; 22 |
| 90 Mbit/s, overloaded, a queue of 200 ms | 14,400; 356 | 14,200; 22, and 13,800; 425 | 14,300; 29, and 13,900; 38 |
| 95 Mbit/s, switching pacers in one run | | 13,800; 26 and 23 | 13,800; 21 and 19 |
| The same, a queue of 10 ms | | 13,700; 20 and 40 | 14,000; 44 and 48 |
| 90 Mbit/s, a queue of 10 ms | 15,300; 49 | 14,500; 21 | 14,700; 40 |
| The same, as the path grows from 1 to 5 ms | 15,900; 102 | 11,900; 27 | 13,300; 36 |
| 48 to 160 Mbit/s, changing every 50 ms | 16,400; 413 | 11,600 to 12,900; 44 to 83 | 11,400; 47, and 13,900; 87 |
| 500 Mbit/s, with busier CPUs | 81,000; 155 | 80,000; 217, and 81,000; 68 | 81,000; 55, and 78,000; 58 (a) |
| 225 to 750 Mbit/s | 75,000; 222 | 55,000 to 58,000; 49 to 202 | 57,000 to 65,000; 118 to 232 (a) |
| No cap, one core each, offered 440,000 | 282,000 and 297,000 | 264,000 and 259,000 | 276,000 and 273,000 (a) |

(a) is a build with the present detector, from before the last changes to regrowth and to giving up.

**The verdict on quiet writes can't replace the pacer.** The hot window's least size is still 100 to 400 ms of a narrow link.

**Wrong guess: a wait for CPU doesn't make it bind.** In the last row the pacers held under 20 KB in nearly every second, in both builds, and 1 to 2 MB only in the first seconds of the first surge. So we doubt that row's differences.
What binds is a link whose *rate* changes, as a tunnel's does when its host is busy.

| switched off by itself | where | what happened |
|---|---|---|
| The shared rate | The model | With six followers, the queue's p99 rose from 2.4 to 290 ms or more |
| Each connection's rate | The model | On a narrow path to one node, from 2.7 to 330 ms |
| The whole pacer | `CappedLinksTest` | Quiet writes took 240 ms, and less was carried |
| `isLinkFull`, which is what leaving the pacer's bytes out of it comes to | The same | After an outage 0.73 of the link was used, in one run of three. In another a returning node was still out after 30 s |
| `RejoinPace` | `RejoinOnAFullLinkTest` | The follower never returned, in four cases of four. A replica that copies by partition isn't helped by it. On real nodes of 0.4.0 at 200 Mbit/s, after a pause of 3 s, it was back in about 3 s with it and 4 s without |
| The feed's 4 MiB, raised to 64 | Both tests | Nothing. It stays as a fixed limit: a link drops what passes 32 MiB |
| Clearing each backlog in 0.8 s | See [below](#the-backlog-rule) | |

## Designs

| in the model | steady: the queue's p99, ms | changing rate: MB/s of 147; p99 | stalls and waits for CPU: MB/s of 100 | on real nodes |
|---|--:|--:|--:|---|
| 0.4.0 | 2.5 | 109; 42 | 75 | See above |
| 1. A window, from the best recent rate and round trip | 2.5 to 7 | 140; 20 to 57 | | Not run. Noise or others' queues shrank it to nothing |
| 2. [A window](a-simpler-pacer-window.patch), cut only if a drained path is quicker | 3 to 6 | 141; 28 | | Quiet 148 and 186 at 90 Mbit/s |
| 3. A rate whose cuts shrink, and whose growth quickens, on an unsteady link | 2.6 | 117; 51 | 84 | Quiet 33, 53 and 117 at 90 Mbit/s, and 174 when it changed |
| **4. A rate with whole cuts, which regrows fast towards its recent peak** | 2.6 | 115; 39 | 83 | See above |

**The window was the best in the model, and lost on real nodes.** Its acknowledgements were probes on the quiet connection, and those overtake bytes that TCP still holds. So the window grew, and the "drained" path wasn't.
Waiting for the kernel's unsent bytes wasn't enough. A connection with little to send grew its window to 26 MB, and its bursts spoilt the other's measure of the empty path. A window also needs a standing queue of about 2 ms to stay full, where a rate needs none.
One that counts the kernel's own acknowledgements wasn't tried, and is the best lead for links whose rate changes.

**Design 3 fed on itself.** Real estimates of a link's rate scatter by 15%. Each miss made it bolder, which made the next estimate worse.

**Design 4** has one test for a queue, a run of late probes of which none is quicker than the last, where there were four. It has 27 constants, 11 of them times, where there were 46 and 21.
It cuts to the measured rate in one step, so in the model a link that narrows tenfold has no queue after a second, where it had 300 ms. Three faults showed only on real nodes:

- A path that grew 4 ms longer made it give up, for a quiet p99 of 251 ms. A queue that outlasts a pause is now tolerated first.
- The peak from before a link narrowed made it overshoot again and again, for 344 ms. The peak is now at most twice the last rate.
- A connection with a trickle was cut to its floor for another's queue.

## The backlog rule

A connection always clears its backlog in 0.8 s. A returning replica has megabytes waiting, so on a narrow link that overrides the pacer. In the simulator, at 24 Mbit/s and overloaded:

| | back in sync after, s | the worst quiet p95 meanwhile, ms |
|---|--:|--:|
| With the rule | 4 to 8 | 1,900 to 3,300 |
| Without | Over 40 | 16 to 27 |
| [Without, and three shares for bulk bytes](a-simpler-pacer-shares.patch) | 18 to over 60 | 17 to 295 |
| Without, and shares in proportion to backlogs | 14 to over 60 | 17 to 210 |

Real nodes of 0.4.0 show it too: at 200 Mbit/s, quiet writes took 3.5 s as a follower resumed. It stays, since a journal that is short of copies comes first. To have both, `RejoinPace` would have to slow producers for a replica that copies by partition too.

## Not solved

- **A link whose rate keeps changing is used to 70 to 85%,** against 70 to 80%, and quiet writes on it are slower than they were in some runs. So a load that only just fits such a link isn't carried.
- **On a shallow queue, quiet writes were slower than in 0.4.0** in most steps, 40 to 48 ms against 20 to 40. The cause wasn't traced. A tolerance that has grown past the queue's depth would never shrink again, in either pacer.
- **A path that grows a few milliseconds longer wears the rate down** by up to a third, until its old delay is forgotten after 5 to 10 s. That is as it was.
- **Large batches on a link that is half idle aren't spread out** unless it has once been full, since probes go ahead of them. That is as it was.
- **A narrow way into one node, which several others fill,** gave a quiet p99 of 235 ms, and 270 in 0.4.0. In the simulator that node then leaves its in-sync sets, and on two seeds of three the quiet p90 is 1.1 to 1.6 s for about 4 s. The cause wasn't traced.

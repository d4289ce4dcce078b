# Messages of 8 MiB
<!-- index: Hostile tenants and strangers | reads reserve by a topic's highest limit; quiet neighbours' old reads still miss their p99 -->

This entry's latest changes and runs are of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md).

**Problem.** Batches were limited to 1 MiB, and several bounds on memory rested on that. A read returns a whole batch however little it asks for. So a fetch reserved
1 MiB and started up to 16 reads, a query for an earlier piece counted as 512 KiB of a link's window, and a tenant's searches by time held eight batches.

| option | against it |
|---|---|
| Reserve 8 MiB for every read | Every tenant's backlog reads would get an eighth of the concurrency. |
| Reserve by the topic's present limit | A tenant could raise it, write, lower it, and then hold eight times its share. |
| **Reserve by the highest limit that the topic has ever had** | Four bytes in the topic's row. A topic with a high limit and small messages reads two partitions from disk in one fetch, instead of 16. |

The write path, replication, rebuilds and replay needed no change: `LargestMessagesTest` passed at its first run.

## Quiet neighbours
`bin/neighbours none largest-messages`, three runs on an idle 32-core machine. The tenant writes and reads 8 MiB messages on 24 connections, as fast as the default quotas allow.

| the quiet tenant's p99, ms | write | fresh read | old read | commit |
|---|--:|--:|--:|--:|
| Limit | 100 | 100 | 100 | 100 |
| Alone | 7 to 8 | 8 | 7 | 9 to 10 |
| Beside it | 101 to 107 | 89 to 100 | 171 to 232 | 120 to 135 |

**That misses the limit, and no fix was tried.** The cause wasn't traced. Each connection's first request passes before the tenant is in debt, so twelve writes and twelve reads arrive at once;
in one run on crowded cores the waits were worst in the first seconds. A batch is also copied, checksummed and encrypted whole, on threads that quiet tenants share.
The first version of the attack asked every node for every partition, and mostly measured 106,000 refusals.

## Tracing it

[Kept buffers between nodes](working-in-rounds.md#large-frames) brought writes to about 60 ms, and old reads to between 33 and 127. A profile and the code then showed four more causes.

| cause | change |
|---|---|
| A fifth of the clients' loops went on zeroing fresh direct buffers. | They keep large buffers too (`FrameBuffers`). |
| A reply was encrypted whole, in one turn. | It leaves in slices of 640 KiB. |
| Each node let a second's quota in at once, which made twelve writes. | Writes of over 2 MiB are spaced at the quota's rate. |
| Two such reads used up the light readers' lane for several ticks. | A read that makes its tenant heavy isn't charged to the lane, whose budget is now three tenants'. |

| b5e18646, on an idle 32-core machine | write | old read | commit |
|---|--:|--:|--:|
| 16 cores, three runs, the second on a disk | 49, 41, 36 | 123, 114, 130 | 43, 47, 39 |
| 8 cores, with large replies spaced too | 44 | 74 | 53 |

**Old reads still miss.** In those three runs the slow ones, of 100 to 176 ms, all came from the sixth second on, when the tenant's partitions have probably moved to hot journals. The first second's worst was 66 ms.

**They don't seem to wait for the reader threads**, which was our guess. In a logged run on a busy machine, one of 2,400 waited over 30 ms for a reader, while the client saw 180 ms. So [a second light lane](messages-of-8-mib.patch) stayed out, untested.
The next suspect is the proof of leadership. A hot journal's goes on the paced connection, behind 8 MiB frames, and the controller is asked only after 100 ms, which fits the delays. So does this: 2,144 of those 2,400 reads were of earlier pieces, so the quiet tenant's archive had moved too. It wasn't confirmed.

**What each change gains isn't known.** We ran four to six cold clusters at once with [switches](../experiments/each-pacing-loop-on-and-off.patch), and the host fell short of CPU.
On 8 cores the write's p99 was 444 ms with all changes, 379 without spacing, 248 without slices, 112 without kept buffers, 335 without all three, and 349 with replies spaced too. On 4 cores it was 2,759 ms with all and 4,333 without the three.
The first two seconds decided the 8-core figures, and they show no gain. Spacing replies is in that patch as `readburst`; one good run wasn't enough to take it.

With the later data path, [the case passes](../experiments/neighbours-on-eighteen-cores.md) on cores of its own: writes took 50 and 34 ms, and old reads 33 and 25.

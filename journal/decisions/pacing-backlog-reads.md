# Pacing backlog reads by what producers feel
<!-- index: Storage | slowing consumers' backlogs by what producers feel -->

**Problem.** Backlog reads had their own four threads, but no budget. `benchmarks/storage.py backlog` has 3,000 consumers read
2.5 GB from a cold cache while producers send 40,000 messages a second, all on one eight-core virtual machine.

| p99 in ms, three runs each | quiet ack, calm | quiet ack, meanwhile | hot read, meanwhile | time to catch up |
|---|---|---|---|---|
| no budget | 15, 27, 19 | 227, 87, 142 | 582, 281, 348 | 10 s |
| `BacklogPace` | 20, 26, 21 | 135, 71, 62 | 1,966, 1,122, 245 | 18 s |
| that, and disk reads stop at half the reply memory | 18, 18, 28 | 61, 62, 69 | 71, 68, 82 | 18 s |

**The budget** is reader time for each tick. It grows while the mean acknowledgement is within a quarter of its calm value, and
halves when it isn't. A fixed rate wasn't tried: what runs out first may be the CPU, the disk or a link. Readers may always
take one and a half times what was just written, so that a consumer that has fallen behind can gain on its producer.

**What went wrong.** Pacing alone made consumers that were keeping up slower, past their limit of 1 s. A queued disk read holds
its reply's memory, so a longer queue left none for them. Disk reads now start only while half of it is free.

## A second look

That was still 2.4 to 3.5 times the calm p99, and on another day 3.3 to 3.9 times (30, 35 and 38 ms against 8, 10 and 10). I
suspected the consumers' own process. But with the consumers on another machine, a node used almost one more core while it
read only 50 to 70 MB/s. There were four causes.

1. **The crowd polled.** A fetch that found no reply memory was sent away after 50 ms, and came straight back: up to 60,000
   empty fetches a second from 3,000 consumers, beside 19,000 requests of the real load. They now wait in line, and are sent
   away at random times, after one to two seconds.
2. **The kernel read ahead**, by up to 8 MB on these machines, whenever a batch lay beside cached pages. Reading 1.5 GB took
   4.9 GB from the device, in large requests that flushes queue behind. With read-ahead turned off it took 1.8 GB, and the same
   with `posix_fadvise` before each read, which leaves the rest of the machine alone. Direct I/O wasn't tried: it would make a
   warm backlog as slow as a cold one.
3. **The pace unlearnt what calm was.** At its least allowance it took the present latency for calm, so that crept up until
   reading went on. It also spent each tick's allowance in one burst. It now compares each tick's slowest acknowledgement
   with those of ticks in which nothing was read, and spreads the reads out.
4. **The guarantee for lagging consumers was the node's**, so a crowd could take one and a half times all that was being
   written, while the consumer that needed it stood in the same queue. It is now each consumer's own: twice its partition's
   growth.

**What went wrong.** Linking `posix_fadvise` loads nearly 300 classes, and at first did so just as the first crowd arrived. A node
now does it once it holds 128 MiB.

**Tried later, and taken out again.** One to two seconds in line is longer than a consumer's `fetch.max.wait.ms`. So `b6dd869` had a fetch
leave the line within its own wait, and at the usual 500 ms a starved crowd asked three times as often. The producers paid for that. These are
the medians, and the worst, of their quiet p99 beside a crowd, in clusters that took turns on the same machines:

| | crowds | within its own wait | one to two seconds |
|---|---|---|---|
| Four cores, ms | 12 | 69, 120 | 39, 155 |
| … as a multiple of calm | | 3.8, 6.5 | 2.1, 6.4 |
| Eight cores, ms | 3 | 36, 48 | 26, 28 |
| … as a multiple of calm | | 2.0, 2.8 | 2.0, 2.5 |

A late fetch is no wrong answer, and two seconds is within the request timeout that we advise, so the longer wait stays.

**What is left** is the first second of a node's first crowd, with a p99 of 150 ms or more where later crowds cause 20 to
50. The fetch path's compiled code has never seen a disk read, so the JVM throws it away just then. Forbidding such
speculation (`-XX:PerMethodTrapLimit=0`) still gave 139 ms, so that isn't all of it. [Runs for storage](../experiments/runs-for-storage.md)
has the result.

## The rules in 0.4.0

A consumer that has fallen behind the cache is served by four reader threads, which tenants share fairly (`BacklogReads`).

- **They are [background work](../../docs/internals/load-control.md#background-work)**, and get from a sixteenth of a thread to all four, spread evenly within a tick.
- **A consumer can always gain on its producer** (`CatchUpReadCredits`). For each byte that its partition grows, it may read two
  without waiting for the pace. Such reads go first, and tenants take turns at them.
- **A tenant that reads little goes ahead of the pace** (`LightReaders`), if it has lately had under about a fortieth of a
  thread and at most eight tenants are waiting. All such reads together get a twentieth of a thread.
- **A read is dropped if its client leaves** before its turn has come.
- **A crowd waits in line.** Waiting reads have memory of their own, half as much as replies have (`DiskReadMemory`), so they hold up no other request. Further fetches are parked until there is
  room, or for one to two seconds, even if they asked for a shorter wait.
- **Only the partition's own pages are read.** On Linux each read is announced with `posix_fadvise`, which stops the
  kernel from reading ahead into other partitions' batches. That takes a second descriptor for each open data file.

# A share of the front end for each tenant
<!-- index: Hostile tenants and strangers | one tenant's half-sent requests and unread replies stopped the others -->

**The problem.** Request and reply memory were rationed by connection, and a tenant may have a thousand. Sixty half-sent
requests, or 842 waiting joins, stopped other tenants' logins, commits and writes. One side thread for each loop served
everybody in order of arrival.

**What was chosen.** On each event loop a tenant has one `Share`. Its memory limit is half of what the others leave, which
needs no setting and always leaves some for a newcomer. A request too large for that is an overdraft: it doesn't narrow the
other shares, a caller has one at a time, and a pool has two, so one tenant can't keep another's out. Its long tasks have
their own queues on five threads. Its time on the loop is limited only relative to others, so a tenant alone loses nothing.

**Options that were weighed, but not built.**

- *One share for the whole node.* It needs atomics on the write path and wake-ups across loops, and the sum of a tenant's
  shares of each loop is the same part of the total.
- *One share for everybody while authentication is off.* A flood would then pause a quiet client. So those connections keep
  a part of the request memory each, under the same mechanism.
- *Charging by items alone.* At 128 items to a request, a consumer that lists 1,000 partitions can still fetch a thousand times a
  second, but the default quota then buys over a million items a second. So the time on side threads is charged as well.

**Result.** On three secure nodes with default heaps and quotas, on a shared machine with a load average of 20 to 70,
`HostileTenant` ran on 64 connections beside a quiet tenant for 35 s. The quiet tenant's p99 was 20 ms for writes of 64 KB, 23 ms from
write to read, 21 ms for commits, 82 ms for a login, 19 ms for a listing and 15 ms for creating a topic. That is one run.

Three more runs of 15 s each gave the hostile tenant one kind of misdeed, and the quiet one old reads and compressed writes too.
The table has the quiet tenant's p99 in milliseconds. The load average was 66 to 92 on 32 cores.

| the other tenant | write | compressed write | old read | commit | login | listing |
|---|---|---|---|---|---|---|
| long lists in Produce, Fetch and ListOffsets, on 24 connections | 66 | 73 | 41 | 55 | 250 | 102 |
| batches that inflate to 120 MB, on 24 | 11 | 12 | 10 | 10 | 66 | 12 |
| writes and fetches half sent or unread, on 300 | 17 | 18 | 11 | 13 | 69 | 32 |

## The rules in 0.4.0

| | one tenant may have |
|---|---|
| memory for requests, and for replies | half of what the others leave on each event loop, or two thirds counting small ones. One request or reply at a time may be larger than that. A Produce request may have 100 MiB, or an eighth of the heap if that is less, but at least 32 MiB. A node holds one over 32 MiB at a time. |
| memory for reads from disk | half of what the others leave on each event loop, and one read more. Beyond it, its fetches wait in line. |
| memory for fetch sessions | half of what the others leave. Beyond it, its consumers fall back to full fetches, or have to reconnect. |
| memory of idempotent producers' refused batches | half of what the others leave of a thirty-second of the heap, besides 16 batches on each connection. Beyond it, its producers need more retries. |
| an event loop's time | all of it while nobody else wants it; otherwise a millisecond, or one request, at a turn |
| the five threads beside each loop | one for large requests and replies, and one for inflating batches |
| the threads that read old messages | equal turns. A tenant that [reads little](../../docs/internals/storage.md#backlogs) needn't wait for the pace that heavy readers are held to. |
| reads of old pieces on other nodes | equal turns, with [at most a third](../../docs/internals/moving-partitions.md#reading-old-pieces) of what a node may wait for. They take the tenant's turns at the disk that is read. |
| searches by time | eight batches in memory on each node |
| searches of the log for a repeated batch's original, or for a forgotten producer | in each journal, 16 at once, while others wait their turn for 3 s, and 512 unfinished ones that wait for a retry. Further ones get `REQUEST_TIMED_OUT`, which producers retry. |

A client that keeps its tenant's share full for 3 s, by not sending or not reading, is disconnected. Sending 4 KiB a second is enough,
except for a request too large for its share while another such request waits. While the share has room, a client has 30 s, and reading 4 KiB a second is enough too. Queued work is dropped when
its client leaves, including reads from disk. Writes and deletions that have begun are finished. So are whole writes that the node has received,
unless their tenant is over a quota, their TLS records average under 100 bytes, or its departed clients have left half of what others leave of 32 MiB on that event loop. Operators, and everybody while authentication is off, share the threads and the reply memory as one caller,
and each of their connections has its own part of the request memory.

If an event loop, the group coordinator or the controller is stuck for 5 s all the same, the node says so in its log and in `quire status`, and isn't
ready until the thread moves on. A stuck event loop or coordinator also gets it [demoted](../../docs/operate/health.md), which can befall only a third of the nodes at once.

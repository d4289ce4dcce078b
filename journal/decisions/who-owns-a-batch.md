# Who owns a batch's bytes
<!-- index: Threads and CPU | large batches stay off the heap, in memory that its owner can take back; half the garbage, and 2% of the CPU -->

**Problem.** Each replica copied every batch into a new array. At 120,000 messages of 1 KB a second for each node, those arrays were 64% of 548 MB/s
of garbage. A message was checksummed eight times in the cluster, five of them on engines. We expected 10 to 15% of the CPU from ending that.

All figures are of `benchmarks/service --with tls,tenants`, on three nodes of four cores of a busy AMD EPYC machine. Every message was verified.

## The least that is needed

For one message with three copies and one consumer, outside the kernel and TLS:

| | before | now | least | what is left |
|---|--:|--:|--:|---|
| Gathering a request or a frame from several reads | 3 | 3 | 0 | TLS would have to decrypt into the gathering buffer |
| Into an array | 3 | 0 | 0 | |
| Into the log's cache | 3 | 3 | 3 | |
| Into frames and the fetch's reply | 3 | 3 | 0 | A socket must not hold the cache's memory, so TLS would have to encrypt from it at once |
| Checksums | 8 | 5 | 3 | A follower sums the frame and then the batch, while both are in its processor's cache |

## Options

1. **Counted references**, which every holder releases. A write can wait in fourteen places and be refused in 27, and messages are dropped in more. Each would be a leak or, with a pool,
   silent corruption. Not built.
2. **A ring for each loop**, into which batches are copied. It ends the garbage, but keeps the copy, and one slow sender's half-arrived frame would block the ring. Not built.
3. **Loans that the owner can end.** Chosen. A batch stays in the buffer that it came in, and then in the log's cache. An owner that needs its memory back first moves the batch to the heap.
   Forgetting a batch costs one copy. There is one `release`, at the commit, and all it allows is that the cache drops the bytes in its usual turn. A later read throws, and a link takes that as a lost message.
4. **The same, but the flusher fills the cache** ([merged later](#the-flusher-fills-it)). The engine only reserves addresses. A flush or a reader that meets an unfilled one fills it first.

`BatchBytes.array()` stays, and copies. Cleaning, searches and forwarding use it, and none of them can keep another's memory that way.

## What each gains

The three were switched within one run at 140,000 a node, eight times each for 0.8 s. Figures are cores a node: the median, and the range.

| | engine | flusher | those, the front end and the hot links |
|---|---|--:|---|
| Arrays, as before | 0.707 (0.68-0.72) | 0.218 | 2.45 (2.38-2.51) |
| **Loans and derived checksums** | 0.696 (0.68-0.71) | 0.214 | 2.41 (2.36-2.49) |
| That, and the flusher fills | 0.654 (0.64-0.68) | 0.245 | 2.41 (2.36-2.48) |

**The guess of 10 to 15% was wrong.** Loans save under 2%, which is within the range. This processor copies a warm KB or sums it in about 0.02 µs, and what costs is the first touch by another core, which stays.
The gain is in garbage. From one profile of each at 120,000 a node, it fell from 548 to 252 MB/s, and batches' arrays from 351 to 13. Pauses fell from 0.5 to 0.2 a second, and were as long as before.
The second profile also has [the end of rounds](working-in-rounds.md). Batches of 2 MB or more no longer start marking cycles, as far as they fit a loop's loans (not measured).

Copies and checksums were 13.0% of that profile, and then 10.1%. TLS has about four of those points. The cache's filling has 1.5, gathering 1.6, frames 0.8, checksums 0.7 and fetches 0.6.

**The flusher's filling wasn't merged then.** It takes 6% off the engine and saves nothing in all, and a node of four cores runs out of cores before its engine is full. It adds the copy to every flush, and a loan then lasts as long as
the flush before it, so a slow disk would send batches to the heap again. Try it where one engine binds, on a real disk. It has carried load, but hasn't met the simulator, whose `WatchedStore` would have to wait for the filling.

## The flusher fills it

It was merged once the engine bound a node of seven cores. If 4 MiB are unflushed the engine still fills for itself, so a slow disk neither gets the copy nor uses the loans up.
The simulator runs the filling in the flusher's task, and a planted bug flushes without it.

| | engine | flusher | the node |
|---|---|---|---|
| The engine fills, at 130,000 on four cores | 0.587 (0.53-0.65) | 0.163 (0.15-0.18) | 2.49 (2.28-2.64) |
| The flusher fills | 0.568 (0.54-0.59) | 0.185 (0.17-0.20) | 2.49 (2.31-2.67) |

Those are the means and ranges of twelve turns of 2 s each, in one run. [At the ceiling](what-binds-the-engine.md#the-ceiling) the engine fell from 0.93 to 0.87 of a core, but the rate didn't rise beyond the noise. It hasn't been measured on a real disk.

**Catching up** no longer passes through the engine's heap either. A committed entry's large batch was copied twice there, for each follower that was behind. Now the tail keeps its body's checksum, and the link reads it from the cache.
Copies of partitions stay in the buffer that they arrive in, though their sender still reads each into one array. Neither was timed.

## Checksums

A body's CRC32C is taken once on each node, and never believed from the batch's header: the batches of producers' archives have none. Joining two checksums takes up to three multiplications of 32 steps,
about what summing a few KB does. So smaller batches stay arrays. The formats are unchanged.

More is now detected. Bytes that were spoiled between a leader's check and its log used to get a fresh checksum, and were replicated. Now its followers refuse the frame, so the entry can't commit. The price is that they close the connection each time that it is sent again.

## Checks

In the simulator even small batches are lent, by `BufferLoans` itself. Released buffers are overwritten, and a body is gone the moment that it is committed. Three planted bugs use bytes after their release.
It doesn't run real threads, so `CachedBodiesTest` races a reader against the cache. Its check for leaks found [an older one](../bugs/producers/a-closing-connection-kept-its-leftovers.md).

## The rules in 0.4.0

A batch under 4 KiB is an array. A larger one from a socket has only its header on the heap. Its `BatchBody` has one owner at a time.

| while it is | it lies in | if that memory is needed sooner |
|---|---|---|
| checked, queued, and appended but not yet flushed | the buffer that it arrived in, which its loop lends it (`BufferLoans`) | it is moved to the heap |
| flushed and uncommitted | the cache | it is moved to the heap |
| committed | the cache, from which a follower that is behind is sent it, until the ring comes round | it is gone, and a message that still names it is dropped |

The engine only reserves a body's addresses, unless 4 MiB are unflushed already. A flush or a reader that meets unfilled ones fills them first.

Only an owner releases memory, and whoever holds a batch may keep it or drop it. A body's checksum is taken once, on arrival. Those of its log record
and its frames are derived from that, so bytes that are spoiled inside a node are refused by its followers.

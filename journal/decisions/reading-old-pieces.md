# Reading a piece that lies on other nodes
<!-- index: Moving partitions | reading ahead by byte position, and telling a dead replica from a busy one -->

**Problem.** After a move, a partition's leader usually holds none of its history. A stock consumer has one fetch of 1 MiB in
flight, so a leader that merely passes each read on adds a round trip and a transfer to every one. The target was 0.7 of the
speed of reading the leader's own disk, and the aim 0.9.

## Reading ahead

These are from `benchmarks/history.py`, with four nodes on a machine that other work kept busy. The two topics of a run are
read in turn, so compare only within a row. The kernel had no `netem`, so the 10 ms were added to each query in a scratch
build, which doesn't model a link's capacity. Those runs had three timings each, and the others five or seven.

| | own, MB/s | old piece | ratio |
|---|---|---|---|
| Each read passed on | 302 | 166 | 0.55 |
| Reading ahead | 380 | 368 | 0.97 |
| Each read passed on, 10 ms between nodes | 292 | 60 | 0.20 |
| Reading ahead, 10 ms between nodes | 280 | 365 (the worst run, 201) | 1.3 |
| Reading ahead, cold page cache | 172 | 278 | 1.6 |

Passing reads on misses the target even on loopback. The difficulty in reading ahead is that the offset at which the next MiB
begins is unknown until this one has come. We considered three ways, and built only the last.

| option | against |
|---|---|
| Ask for the next MiB when this one arrives | One MiB per round trip, which is 100 MB/s at 10 ms |
| The replica streams several replies to one request, as in catch-up | Both ends keep a stream's state, and changing replicas in the middle needs rules of its own |
| **Ask for stretches by byte position**, which the index already knows for retention | One more seek in the index for each stretch |

Each stretch is then an ordinary query that any replica can answer, and that can be repeated. The leader trusts only the
offsets in what comes back, and makes a plain read if they don't follow on.

## Telling a dead replica from a busy one

A fetch waits for all its reads, so a dead replica must be given up on quickly. But a read may rightly wait seconds for its
tenant's turn, and a timeout on the answer would fail reads just when disks are busy. So the leader knocks on the nodes that a
query waits for, and judges by that. It knocks on all the piece's replicas together. One after another, three dead replicas
would have held the first fetch for three times as long.

## What we had wrong

- We expected the first replica asked to answer. Just after a move it often refuses, because followers hear that the seal has
  committed later than their leader does. Two scenarios that counted queries showed it. A refusal costs one round trip, so we left it.
- A failed read used to be answered at once, which mattered little while only damage caused one. A piece can be out of reach for
  hours, and its reads fail in microseconds. The error now waits 100 ms unless other partitions have messages. With all three
  replicas killed, five stock consumers that met the error sent their leader 16 requests a second between them, and each read everything afterwards.
- The limit on bytes under way first counted what a read asked for. But a read of one byte returns a whole batch, so one tenant
  could have had 512 MiB on its way. Each query now counts as half a MiB at least.

The messages still pass through both nodes' engine threads, which own the sockets between nodes.

## The rules in 0.4.0

- **Any replica may serve a piece**, if it has applied that piece's seal, still retains the offset, and agrees on whether the
  journal has lost anything. Otherwise it refuses, and the leader asks the next. The leader's own replica comes first.
- **Memory first.** A consumer of a hot partition is usually a batch behind the seal, and gets that batch from the log's
  cache. Anything else waits for its tenant's turn at the disk of the node that reads it, like [any backlog](../../docs/internals/storage.md#backlogs).
- **The leader reads ahead** for a consumer that keeps going, by up to 6 MiB, and by 32 MiB for the whole node. Tenants
  share that, and what isn't used within a second is thrown away. It is never more than twice what that consumer has been given, which is what the `bytes-out` quota sees.
- **The bytes travel on the connection for bulk copies**, not on those that writes use. A node waits for at most 24 MiB at a
  time. One tenant may have 8 MiB of that, and a third is kept for tenants that have nothing under way. Look-ups of forgotten producers have a share of their own.
  A replica that has had no answer from the bucket for 3 s refuses reads of evicted messages at once, so that they keep no others waiting.
- **A look-up by time** asks only the pieces whose highest timestamp is high enough. **A look-up by epoch** is answered from the
  list, unless the epoch ended in the middle of a piece, as at a failover.

**When replicas fail.** A replica that is silent for 300 to 400 ms is passed over, and isn't asked again until it answers. One
that is running but takes over a second is asked last for the next half minute. If no replica can serve the piece, the
partition's part of the Fetch, ListOffsets or OffsetForLeaderEpoch reply has `KAFKA_STORAGE_ERROR`, and
[consumers try again](../../docs/use/clients.md#while-old-messages-are-out-of-reach). The piece is never skipped, because only the open piece
decides what has been trimmed. The first fetch to meet the outage is held for up to half a second. Later ones get their
other partitions' messages at once, or wait 100 ms if there are none, so that the client doesn't spin. Writing, and reading the
open piece, go on. Replicas that all run but whose disks all hang hold a fetch for 10 s, or for 20 s if it was being read ahead for.

**Speed.** `benchmarks/history.py` has one stock Java consumer read a partition of 1 KB messages from its start, in turn from the
leader's own open piece and from an old piece on other nodes. These are medians in MB/s, from four nodes on one busy machine.

| | the leader's own | an old piece elsewhere | ratio |
|---|---|---|---|
| warm page cache | 380 | 368 | 0.97 |
| cold page cache | 172 | 278 | 1.6 |

The old piece can be the faster because only its reads overlap with the consumer's work.

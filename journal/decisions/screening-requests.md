# Screening requests before Kafka's parser
<!-- index: Hostile tenants and strangers | counting a request's items, and pricing its keys, before Kafka's parser sees it -->

**The problem.** One tenant could name an offset 400,000 times and exhaust direct memory with the reply, or name a topic
120,000 times and freeze an event loop in Kafka's parser. The only guard counted the parser's reads, and a request cost
one unit of quota whatever it listed.

**What was chosen.** One walk over the request's bytes, compiled from the schemas in Kafka's jar. It counts items on the
event loop. Requests with over 128 get a second pass, wherever they are parsed, which counts repeats and works out what
their keys would cost in Kafka's hash table. A refusal is worded from an excerpt of the request, so that the client gets an
error rather than a closed connection, which it would answer by sending the same again.

| request | screening | Kafka's parser |
|---|---|---|
| Produce, 1 partition | 73 ns | 270 ns |
| Fetch, 1 partition | 67 ns | 120 ns |
| Produce, 100 topics, both passes | 15 µs | 11 µs |
| Fetch, 1,000 partitions, both passes | 51 µs | 16 µs |

These are the best of eight rounds on a busy machine. Because of the last row, a Fetch of up to 4,096 items skips the
second pass: it has no keyed lists, and its session merges repeats.

**Wrong guesses.**

- *That the table is quadratic.* The first model counted probes on insertion. Then a test that built 4,096 colliding names
  on the client's side was still at it after 23 s. The table grows by removing each key and reseating those behind it, which
  is cubic in keys that share a slot, and quadratic in mere neighbours. The model now goes through those motions too.
- *That honest names are cheap.* Numbered names have hashes in dense runs, which at some table sizes fall on top of each
  other. With 5 million steps allowed, names like `t5.q17` were refused at 590, 773 and 827 topics. So a tenant gets 100
  times the square of its partition quota, but only beside the loop: a Produce that fails the loop's small budget is
  tried again on the tenant's own thread. Operators are refused only for equal hashes.
- *That every list needs the check.* A consumer's Fetch repeats topics by design, and an OffsetFetch lists neighbouring
  partitions for many groups. Only lists that the generated classes keep in a table are modelled.

A deadline inside the parser was considered and not tried: it would not cover the tables of replies.

## The rules in 0.4.0

A request gets `INVALID_REQUEST`, and nothing in it takes effect, in these cases. The reply names only its first few items.

- **It lists too much.** A tenant may list 16,384 items in Produce or Fetch and 131,072 in other requests, or four for each
  partition of its quota if that is more. Nobody may list over 400,000, and past 800,000 the connection is closed.
- **It repeats itself.** Naming everything twice is allowed, and a few repeats get the answers that Kafka gives. About 200
  copies of one key, or different keys that would crowd Kafka's hash tables as badly, are not.

A request for an API or a version that isn't served is never parsed. Its refusal names only its first few items too, and so does
that of a DeleteTopics with over 128 ids.

A reply is measured before it is encoded. One over a thirty-second of the heap, or a quarter for an operator, is replaced by
the same error. Fetch replies are cut to fit instead.

An operator's question about topics, offsets or coordinators may take a 24th of the heap, up to 40 MiB, so that it can name them all.

# A state too large to send
<!-- index: Replication and health | a journal remembers no more producers than one message can carry -->

**Problem.** With `journals=1` and a heap of 10 GiB, a journal came to remember 4.9 million pairs of producer and partition. A replica with an empty disk then never
caught up: the state was 274 MB, and the receiver closed each connection that brought it.

**Cause.** The limit on a journal's producers followed the heap alone, and a message between nodes may have 256 MiB.

**Fix.** A journal keeps a million rows at most, which is under half a message. Sending the state in parts would have kept more, but the leader's engine
would still have had to encode all of it at once.

**Cost.** Such a journal forgets producers sooner, which [costs them a search or a retry](../../../docs/internals/producers.md). With the default pool it takes a heap of over 80 GiB to reach the limit.

The catalog [had the same limit](../controller/a-catalog-too-large-to-send.md).

**Test.** `ProducerExpiryTest`.

# A busy node didn't see that writes overlapped, and a full link dropped forwarded ones
<!-- index: Producers | a planned move reordered Java without idempotence under load -->

**Found by** an independent test of limits. The second cause was one of its leads, from reading.

**How it showed.** 60 Java producers without idempotence kept three messages of 900 KB each under way. A move reordered 6 to 35 of them, and a clean stop 30.

**Causes.**

1. Only a client that overlaps its requests has them forwarded, and a node counted only those that had started. One that is short of request memory starts them one at a time, so it took the client for one that awaits each answer, and refused it.
2. Each connection sends its round of up to 1 MiB by itself. A link drops what is over 32 MiB, or over 4 MiB while it dials, and a dropped round is refused after 3 s.
3. A stopping node closed its connections 300 ms after its handover, with rounds still to forward, and Java sent those batches again in reverse. This showed once the first two were fixed: a stop then reordered all 60.

**Fix.**

1. Bytes that wait behind an unanswered write count as an overlap (`ProducerSession`). The guard against overtaking a refused batch rests on the same flag.
   Forwarding all of Java's writes would have needed no flag. But a producer with one request in flight is safe when it is refused, and would have gained a second hop, and at a stop a stored batch that is reported as failed.
2. `FrontEndCalls` keeps questions back while 2 MiB aren't known to have reached their node. The node confirms a large one's arrival at once, so a slow journal doesn't hold the window. A node of 0.4.0 confirms when asked, after half a second, or by its answer.
   Sending a lost question again was rejected: a node remembers only the last 1,024, and so might store its writes twice.
3. A stop waits until such clients have been answered what they had sent, for up to 6 s from its beginning.

**Cost.** A stop under such load takes up to 6 s longer. Forwarding between two nodes carries about 2 MiB for each round trip. A round is still lost, and refused after 3 s, if other traffic fills the link or the connection breaks. No format changes.

**Tests.** `OverlappingWriteTest.soDoesOneThatHasTheMemory…`, `aStoppingLeaderClosesOnly…` and `FrontEndCallTest.largeQuestionsTakeTheLink…`.

# A few failing SQS messages stopped their queue
<!-- index: Consumer groups and queues | SQS's messages now take the turns that share groups have, and wait in the same bundles -->

**Found by** two independent tests of SQS's clients, with no fault. Behind one job that its worker gave back with a timeout of 0, none of 20 good jobs came in 1,000 deliveries.
So it was behind 35 jobs that each failed after a second, with every default.

**Cause.** A receive took the lowest ready offsets, and examined new messages only if those didn't fill it. SQS's queues were kept out of `FailingMessages`, which gives share groups their turns.

**Fix.** A message that has been received is kept in `FailingMessages`. Every other round of receives begins with those, each in its turn, and the other kind fills what is left.
When the queue or its tenant runs short of room, the visible ones go into [bundles](failing-jobs-stopped-their-queue.md). A deletion by an old receipt finds its message there.

| option | verdict |
|---|---|
| Turns after five deliveries, as in share groups | Those have back-offs that make way meanwhile. Here 35 failing jobs of a second would still hold new ones up for 175 s |
| After three, as Amazon describes | 105 s |
| After one | **Chosen.** It also needs no second place for hidden messages |
| Mix both kinds within each round | A round ends at 2 MB or 16 reads, and a reply at its size, so whichever kind lay first in the partition could still take all |
| Store whose turn it is | A queue that is asked less than twice a minute is loaded for each receive. It tosses a coin instead, which needs no new field |

**Cost.** A message that comes again no longer goes before all new ones. No format changes, but bundles wait for cluster version 4, since a leader of 0.4.0 would never open them. Until then, more failing messages than the tenant has room for still keep new ones out.

**Tests.** `SqsTurnsTest`. All three fail without the fix.

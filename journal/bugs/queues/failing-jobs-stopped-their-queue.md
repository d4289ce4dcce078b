# Tens of thousands of failing jobs stopped their queue
<!-- index: Consumer groups and queues | Messages that keep failing, or await letters, wait in compressed bundles -->

An independent test of the changes to queues found that no new job came behind 31,771 failing ones on a heap of 512 MiB, or behind 54,226 whose dead-letter topic was gone.

**Cause.** Each unfinished message was charged 33 bytes of its tenant's room, since each had a due time of its own and could become a range of its own.

**Fix.** Beyond 256 such messages in a queue, or 32 if room is short, the leader compresses them into bundles of up to 2,048. Each keeps its count and fate, and a bundle has one due time. Bundles form a line:
32 messages leave its head at a time, and those that fail again join its tail. The row's ranges change by the existing `SKIPPED` and `ADMITTED`, as for delayed messages, so the order within an update doesn't matter.
Replicas cut a bundle by moving its bounds, and never compress, since zlib's output may differ between machines.

| option | verdict |
|---|---|
| Charge ranges, not messages | Scattered failures gain nothing. And a range breaks up as its jobs succeed, so acceptances would overrun the heap or be refused |
| One bitmap for the queue | It loses each job's count, which workers see and limits need |
| A bitmap for each block of offsets | One failure in 10,000 still costs a block each |
| Keep the bundles on disk | No limit at all, but moves, catching up, backups and restores would each have to carry another kind of piece. Not built |

**What the fix broke at first**, by an independent test of the change:

- A queue is loaded anew after its last worker leaves, and forgot which 32 had left the line. So with short-lived workers only the first of each 32 ever came. The row's due times now say whose turn it is.
- Dying jobs left their bundles in the order of their deaths. At a quota, younger ones that weren't overdue so kept the overdue ones in, and the tenant stayed full. The oldest now leave first.
- A job with a back-off of seconds could share a bundle with one of hours, or wait behind it. Bundles now hold similar back-offs, and open by their due times.

**What stays.** Memory is still bounded. A tenant's 2 MiB in a journal hold about 11 million neighbouring jobs, or some hundreds of thousands that lie far apart. Beyond that new jobs wait, and none is lost.

**Cost.** A bundled job can come several back-offs late. Two fields from cluster version 2, so nothing is bundled until an upgrade is finalised.

**Tests.** `BundlesTest`, `QueueTest.anyNumberOfMessages…`, `DyingMessagesTest.bundledMessages…` and `CompactedQueueTest.bundledJobsStay…`.

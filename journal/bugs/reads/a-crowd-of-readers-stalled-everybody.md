# A crowd of readers stalled everybody
<!-- index: Fetches and metadata | queued reads of 3,000 tenants held all the memory for replies, so other requests waited for over 30 s -->

**Found by** an independent measurement of 0.3.0, in which 3,000 tenants read five million old messages of 200 bytes at once.

**How it showed.** It took 35 and 109 s. Hundreds of requests had no answer after 30 s, among them ApiVersions and Metadata on connections that weren't fetching. Commits waited as long, and a member was dropped.

**Cause.** A read from disk may return a whole batch, so it set 1 MiB of its tenant's reply memory aside while it queued. The rule that a crowd waits in line was each share's own, and every tenant's
first read passed it. So the crowd held 3 GB of a pool of 170 MB, with three results.

1. Each share shrank to its least, 256 KiB. A tenant with one queued read then counted as not reading its replies, and none of its requests started on that event loop.
2. The pool counted as exhausted, so whatever a read returned beyond 32 KiB was thrown away, and read again.
3. A fetch that lacked memory was called from its line as soon as its own share had room, though the pool had none. It came straight back, which kept the loops spinning.

The earlier measurements of crowds had no logins, so all their readers had one share, for which the rule worked.

**Fix.** Reads have a pool of their own (`DiskReadMemory`), and wait in line when either their share or that pool is full. A line is called only when its pool has room too.
An exhausted share asks for no more than it can send. Borrowing an open file no longer takes a lock, which had been a third of the readers' time.
`TenantSharesTest.readsOfACrowdOfTenantsLeftWaitingForTheDisk` holds the disk, and expects other requests to be answered.

**Afterwards.** `benchmarks/service --with tls,tenants,groups --rate 300 --reread 2000000` leaves two million small messages, which 2,970 tenants then read at once. Each row is one run on a busy machine.

| build | all had read, s | commits' p99, ms | quiet ack p99, ms | members dropped | fetches answered with an error, and repeated |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | **not done**: half of the messages after 37 s, and 1,022 readers stuck | 6,357 | 7,438 | 0 | 30,401 |
| The fix, before the budget for background work | 11.9 | 90 | 23 | 0 | 7,505 |
| `847b5630`, with that budget and the rest of the new data path | **4.2** | 32 | 26 | 0 | 2,166 |

In the second row, the readers' threads took about 3 µs a message, and were busy for a fifth of a core, so their pace set the time. The first measurement had about 30 µs, on other processors.

**Left.** A fetch that has waited in line for one to two seconds is answered, and its next try joins at the end, so one reader got nothing for 4.2 s.

**Queues had it too,** in two ways. Both were found by reading, and shown by tests that hold the disk; neither crowd was timed.

- A share group's reads (`LoanReader`) set their memory aside among the replies: 21 MB of a pool of 4 MB, for twenty tenants. They now use `DiskReadMemory` and its line.
  Giving the messages back at once was the other option, but then each worker claims again every 100 ms. See `TenantSharesTest.readsOfACrowdOfQueuesLeftWaitingForTheDisk`.
- SQS's receives set nothing aside, since a node reads for eight queues at a time. But those eight places served memory and disk alike, so a few backlogs kept every fresh message waiting.
  Reads from memory now have eight of their own (`SqsBacklogsTest`).

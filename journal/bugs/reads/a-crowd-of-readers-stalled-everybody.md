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

# A cleaned copy stayed billed at its old size
<!-- index: Bills and quotas | a trim that overtook a cleaning left two counts of a copy's bytes -->

**How it showed.** Schedule 2300 billed 6,783 stored bytes where the partitions held 6,293. Printing each piece showed one cleaned copy with 1,132 bytes by its own count, and 642 in its partition's list.

**Cause,** by reading. The start had moved into the copy while that was written, so it was listed from the new start, at its whole size. Its journal confirmed that start.
A later search found the true size. But the start was the same, so nothing seemed left to free, and the copy never heard of it.

**Fix.** A change of size at the same start makes the row unconfirmed again. `PieceTest` shows it, and the schedule passes.

**Left at first.** Until such a search or the next cleaning, both counts included the deleted messages. That was listed as a known issue.

**Second fix.** While a copy's start is unconfirmed, its leader asks for that search itself. It costs one look into the index for each trim of a copy. A failover between the confirmation and a slower search, or a lost answer, still left the old size.

**Third fix.** The leader commits a copy's confirmation only once a search has agreed with its listed size. Until then the work is still due, for any leader.
`CompactionTest.messagesThatAreDeletedDuringACleaning…` shows it.

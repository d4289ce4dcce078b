# A table that had made the disks scarce was never cleaned
<!-- index: Storage | A pass that has no room for its whole copy ends early, and still uses the later keys -->

An independent test of the operator's tools wrote 140 MB over 15 MB of live values, on disks of 200 MB. Its tenant was refused, and every pass failed for want of room. It took no fault.

**Cause.** A pass copied all survivors, and gave up once its copy was larger than what was left before full. That room shrinks with the copy, so only half of it could be used, or 1 MiB on a full disk.

**Fix.** Where space is scarce, the pass estimates its copy first, and may then use three quarters of the room. If that isn't enough, it ends at the last superseded message that it can reach.
It has read the later keys by then, so a burst's first nine tenths go for the price of one record. The next pass has their room.

| option | verdict |
|---|---|
| Only stop counting the copy twice | The finder's table still wouldn't fit, and a table that can't fit would fill the disks at every try |
| Let a copy use the margin of a full disk | Every tenant is refused meanwhile, and followers leave their in-sync sets |
| End early, knowing only the keys before that end | Keys that are written in turn all survive in any prefix, so it frees nothing |
| End early, knowing all keys | **Chosen** |

The simulator's check of a swap assumed that a message's successor lies within the copy. It now also accepts a later one that is stable, but only after a shortage of space, and in a partition of over 512 KiB.
The first test failed for a reason of its own: a simulated pass has room for only 28 keys.

**What it broke at first.** A successor beyond the copy's end can lie in an earlier piece, whose journal's backup is older. A restore then had neither value of the key. That was found by reading, and by an independent test of the change.
So in a cluster with a bucket, a pass ends early only after the last piece that is in another journal. Asking that journal whether it has saved the whole piece would allow more, but takes a new message.

**Cost.** On scarce disks a pass reads its partition up to twice more. Several leaders' passes each plan for the same room, so together they can fill the disks: with three, a quiet tenant got retriable errors for 2 s.
By reading, without a bucket, an accepted loss in an earlier piece's journal can now take a key whose older value such a pass has removed.

**Left.** A pass copies all survivors before its end. So a table whose oldest values are live, and have no room, still isn't cleaned. Nor is one with over 917,504 keys before the first repeats,
or one with backups whose surplus lies in another journal.
That needs copies that can be replaced one by one, which [came later](a-table-is-cleaned-a-stretch-at-a-time.md).

**Tests.** `CompactionTest.aTableThatHasMadeTheDisksScarce…` and `BackupCopiesTest.aTableOnScarceDisksKeepsItsKeys…`.

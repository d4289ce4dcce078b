# Usage on an old copy of a disk

**How it showed.** A node had counted 100 requests, and came back on a copy of its disk that had 40. It reached neither of its keepers, counted 70 more, and the bill was 110 instead of 170.
Found by a review of [the copies of usage](usage-on-a-lost-disk.md).

**Cause.** One answer, even a stand-in's that had nothing, let the node go on in its old share. Copies are merged by taking the larger, so the 110 hid the 100.

**Fix.** A node goes on in its share only once every other node has said what it keeps of it. If one hasn't by the time that new counts are to be copied or reported, the old share is closed with
what earlier runs counted, and this run's counts begin a new one (`UsageCopies`, `UsageKeeper.beginShare`). Neither overwrites the other, whenever the missing node returns.

**Tests.** `UsageCopiesTest.andOneThatHearsOnlyStandIns…`, `.andOneThatRestartsAgain…` and `.aStartWithoutSomeNode…`, and `UsageTest.aStartWithoutOneNode…` on real nodes.

**Cost.** A question to each node at each start. A node that starts while another is away, and has traffic, leaves a share behind for good, as a lost disk does: 1.5 MB on each
of three nodes if 30,000 tenants have used it, and its rows in their memory. So decommission a dead node before a rolling restart. The node's own totals then begin from zero, under a new `sinceMillis`.

**What that leaves.** Until the share is settled, which takes about a second of traffic and a round of five if a node is away, new counts are saved in the old one.

- A copy of the disk from those seconds has them there. If they went to a new share, and the copy is restored, they are billed twice (`aCopyFromTheFirstSeconds…`, expected to fail).
- A node on an old disk that is killed in those seconds can lose them, as with a power cut (`aNodeOnAnOldDiskThatIsKilled…`, expected to fail). With 40 on its disk and 100 at its keepers, it saves 47,
  which its next run takes for an earlier state of the 100.

Not saving them would lose them at every such kill. Saving them in a new share, and moving them to the old one once all have answered, would bill them twice after any start, if that copy were restored.
Only a share for every run never moves a count, and it adds 30,000 rows at every restart, for ever.

**On a full disk.** A tester pointed out that closing the old share takes two new files. If there is no room for them and a node is away, the share is never settled, and new counts stay on this disk alone until
there is room or the node is back. They are still billed while the disk lasts (`aNodeThatStartsOnAFullDisk…`, expected to fail).

This is open, and no fix has been tried. The keepers' word for the old share could stand in for the files, but then a disk that can't save the new share either would begin another at every round, and each stays for good.

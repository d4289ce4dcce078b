# A first election ignored a disk that had just turned slow
<!-- index: The controller | a candidate timed only its earlier appends, so it gave up its first election -->

Found by repeating `SlowDisksTest` with Ratis's log on, in search of tests that fail now and then.

**How it showed.** With flushes of 1.1 s, writes resumed after 17.1, 19.1, 17.1, 9.7, 14.3 and 17.3 s. The test allows 20 s.

**Cause.** In the slowest run, the first election timed out. A voter [lengthens an election](slow-disks-prevent-failover.md) by the time that its last append took, and no metadata had been written since the disks turned slow.

**Fix.** A candidate also times the flush of its own vote, while that is under way (`ElectionTimeout.stand`).

| Other options | Why not |
|---|---|
| Time that flush once it has ended | Ratis's election thread may have read the timeout by then. |
| Make every such election long | A sound cluster would then wait seconds after a refused vote. |

**The run of 9.7 s** showed a mistake in the other test, which is expected to miss 10 s. If the dead node leads none of the topic's partitions, writes need only the new controller's first commit.
That test now has flushes of 2 s. The first commit takes seven of them in a row, so it fails every time.

**One flush less.** Twelve more runs, three at a time on four cores, lost no election, but the slowest still took 18.9 s. Each new term flushed the log's folder twice, the second time only because
Ratis had replaced `raft-meta.conf`, which every start deletes. `LogFolder` now compares the term's file and the segments' names. It compares the folder's time only once a truncation could have a name used again.
Flushing the folder beside the segment would save another, but an entry could then be durable before its term.

**Left.** The dead node is fenced only by the new controller's second commit. Mending that would save one flush of fourteen, and still miss 10 s.

**Tests.** `ElectionTimeoutTest`, `DurableNamesTest.theFolderIsFlushedAgainOnly…`.

**Cost.** A thread, for as long as a candidate flushes its vote.

# A fast log's segments were closed early
<!-- index: Storage | dead bytes in resting files were taken to be in the open segment, which cost a seventh more writing -->

**How we knew.** In a profile at 130,000 messages a second with a bucket, a third of the flusher's time went on allocating pages, though retired segments should be written over. Counters then showed 10 to 19 new segments a second
for 400 MB/s of log, where six or seven would do. Half of them found no spare. Rewriting copied about 70 MB/s, though only 14 lived long enough to need it.

**Cause.** When many dead bytes were unaccounted for and no file was due for a survey, the `Reclaimer` concluded that they lay in the open segment, and closed it at 8 MiB or more. But files [rest up to 3 s between surveys](../../decisions/what-the-slowest-writes-wait-for.md#smaller-changes),
so with short-lived data that was often so. A segment of under 32 MiB is never reused, and those under 16 are merged as small files, while their hot batches are still live.

**Fix.** A segment is closed for that reason only once it is older than the longest rest, or if space is short. A log that fills one in 3 s has nothing to gain from it. `SegmentReuseTest` counted 59 segments where 18 would do.

**Gain.** Switched within one run at 115,000 a node, the storage thread took 0.12 and 0.13 of a core against 0.15, 0.22 and 0.21, and the node 2.68 and 2.77 against 2.89, 2.95 and 2.97. Those are turns of 7 s, and they didn't alternate.

**What is left.** A log of under 20 MB/s can still be cut short in this way, every 3 s. Stores that keep their data for long were never affected, since some file is always due there.

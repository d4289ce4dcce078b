# A partition that had just moved took no writes beside a slow disk

**How it shows.** Found by the simulator's seed 93471. One node's disk took 147 ms, just as several partitions moved twice between journals that it holds. Ten seconds later one of them had still not had all its writers served,
though its journal had a leader, three replicas in sync, and went on committing. No check for lost data or a wrong answer had failed by then. It is still open.

**Cause.** Not traced, and no fix was tried.

**Test.** `RandomSchedulesTest.writesResumeInTheRareScheduleOfASlowDisk` replays the seed, and is expected to fail.

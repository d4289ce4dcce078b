# A leader that can't get a handoff gives way, and gets the lead back at once

**How it shows.** Found by the simulator's seed 22209. A leader lost large packets, and a partition that was moving into its journal took no writes for over 10 s. The journal changed leader twice a second. Nothing was lost. It is still open.

**Cause.** The leader [hands over](a-handoff-too-large-for-the-path.md) to a follower that has the handoff. But it doesn't resign as unfit, and it is the preferred leader, so the controller has the follower yield again before that has continued the partition.

**Not tried.** The handover could mark the leader as unfit, as its other resignations for bad links do.

**Test.** `RandomSchedulesTest.writesResumeInTheRare…` replays the seed, and is expected to fail.

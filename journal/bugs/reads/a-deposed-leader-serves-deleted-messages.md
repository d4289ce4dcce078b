# A deposed leader served deleted messages
<!-- index: Fetches and metadata | a fetch is now confirmed by a commit, the followers or the controller -->

**How it showed.** A leader's packets to its peers were dropped. Its successor confirmed a DeleteRecords 3 s later. Within the next 0.2 s the old leader
answered two raw fetches with messages below the new start. The tester who checks the record against the promises found a second form: a topic was deleted
and created again, and its paused or cut-off leader served the old messages under the new topic's name, to librdkafka too. Testers of the clients and of the core found that too.

The fix turned up three more answers with a stale start offset: an empty fetch, the repeat of an idempotent write, and `/api/node/pieces`.

**Cause.** A leader asked its followers whether it still led before it gave an offset or said "out of range", but not before it served messages. Those were
committed, and it was overlooked that a deletion makes them wrong. The simulator checked only that what was served was committed. `bin/faults` doesn't record when a read
was asked for, so it still can't tell.

**Fix.** A fetch's answer waits until each journal that it mentions is shown to have been led here after the fetch arrived (`Confirmations`). No clock is trusted:
"after" is by a counter of the node's.

1. Usually something has shown it already: the commit of an entry that was first sent after the arrival, or a confirmation that anybody asked for after it (`LeadershipProofs`).
2. Otherwise the followers are asked, in a round that all share.
3. If they refuse or take 100 ms, the controller is asked too. So a frozen follower delays reads only a little, a leader that has lost both goes on serving, and so does
   one that has its followers but no controller.

A partition that none of these confirms gets NOT_LEADER_OR_FOLLOWER. Confirmed journals wait half a second at most for the others. A parked fetch asks nobody, nor does a
session's answer that mentions no partition. Long polls without a session do list start offsets, but one round serves all that were parked when it began.

A repeat is still acknowledged by a deposed leader, since it is stored, but with a start offset of -1 (`Repeats`).
Old pieces needed nothing: only the open piece's leader asks for them, and only for what its own state retains. ListOffsets, OffsetForLeaderEpoch, DeleteRecords
and DescribeLogDirs were confirmed already.

**What it doesn't change.** A topic's or tenant's deletion is the controller's, not a journal's. The *true* leader serves such a topic until it hears, normally within milliseconds, and the
name isn't reused before that. Asking the controller for each fetch would stop all reads whenever it has no quorum.

**Cost.** A fetch that finds messages waiting takes a round trip to the followers, without a flush. So does a repeated write. A journal whose consumers poll without sessions is no longer silent when idle.
A leader that reaches neither its followers nor a controller refuses after up to 2.3 s, where it used to serve for some seconds more; a fetch with nothing else to say waits that long.
One short run of each build, with three nodes and the load on two cores of a busy machine, at 1,000 messages a second over 200 partitions: the median time to read a hot message went from
0.1 ms below that of its acknowledgement to 2.2 ms above it, and a quiet one stayed within 0.2 ms. The 99th percentile of hot reads went from 55 to 99 ms, and of quiet ones from 44 to 66; that of acknowledgements
from 56 to 74 and from 45 to 54. Another run of the old build gave 39 and 36 ms for reads, so this is rough. Full load was not measured.

**Not chosen.** A lease that DeleteRecords waits out rests on clocks, and wouldn't cover a reused name.

**Tests.** `DeposedLeaderFetchTest`, `PieceSurveyTest`, and `DeletedAtTheSuccessorTest` in the simulator. Its random schedules now fetch, some after being parked, and check that what is served, and the start
that a fetch or a write is told, held on arrival. The first test's original form had a controller that vouched for the deposed leader, which none does. It now has both cases, no controller and one that tells of a later epoch.

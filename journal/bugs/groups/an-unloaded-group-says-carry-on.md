# A group that isn't loaded tells anyone to carry on
<!-- index: Consumer groups and queues | open; an expelled member's heartbeats succeed while its group is deferred -->

**How it shows.** Found during [another fix](a-full-queue-lowers-commits.md), from reading. A classic heartbeat is answered with no error, whoever sends it, while its shard is loading, its group is
[deferred](../../../docs/runbooks/groups-dont-fit.md) or its tenant is left out. So a member that was expelled before then, and hasn't heard, goes on reading partitions that are now another's. Its commits are refused.

**Cause.** Java's client gives up if a heartbeat is answered with "loading", so `MembershipApis.answerInstead` says "carry on", once [the followers have confirmed the node](deposed-coordinator-says-carry-on.md).
That is deliberate for a shard that is loading, as in Kafka, and ends with the load. But a group stays deferred for as long as it doesn't fit.

**Fix.** A heartbeat to a deferred group gets `UNKNOWN_MEMBER_ID`, in either protocol, as does one to a shard that has failed to load ten times
running. Every client gives up its partitions at that, and tries to join. `COORDINATOR_NOT_AVAILABLE` would be truer, but a client keeps its partitions through it.
The cost is that members in good standing stop reading too. They couldn't have committed.

**Test.** `GroupMemoryTest.aStrangerToADeferredGroupIsNotToldToCarryOn` shows the answer. Two real consumers reading one partition haven't been seen.

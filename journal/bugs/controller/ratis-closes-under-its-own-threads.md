# Ratis closed its log under its own threads
<!-- index: The controller | a commit or a step-down could go on after the voter had closed -->

Found by a search for the same mistake as [a term that ends during a reply](a-term-ends-during-a-reply.md).

**How it showed.** Real voters in one process changed rosters, handed over and restarted at random, under load. To widen races, each of Ratis's calls to its logger
slept for up to 80 ms now and then. In 353 steps, the leader's thread died 25 times of `SegmentedRaftLog is expected to be opened but it is CLOSED`, which a node logs as an unexpected failure.
Twelve followers' timers also outlived their servers for good.

**Cause.** Ratis commits and changes roles under one lock, but closes without it. A step that had begun went on after the close. A late step-down could even write the term's file,
though `VoterRun.close` promises that nothing touches the files any more. No loss was seen.

**Fix.** `VoterRun.close` holds that lock while another thread closes Ratis, until Ratis has ended its role and stopped the state machine. Later steps find that it has stopped.
The same stress then ran 293 steps with neither symptom.

| Other options | Why not |
|---|---|
| Hold the lock for the whole close | The close waits for Ratis's executors, where a handover may be waiting for the lock. |
| Take the lock briefly, just before the log closes | A step-down could still start a follower's timer that nothing stops. |
| Ignore what Ratis's threads throw after a close | It leaves the late write and the leaked thread. |

**Test.** `EndOfTermTest.aVoterClosesOnlyAfterTheStepThatHoldsRatissLock`.

**Cost.** A close takes a thread, and up to 2 ms longer.

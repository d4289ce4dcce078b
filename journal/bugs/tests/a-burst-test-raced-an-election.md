# The test of a burst of commands raced an election
<!-- index: Testing and measuring | followers that had heard nothing for a second could win a vote as the network healed -->

**How it showed.** `RatisQuorumTest.aBurstOfSmallCommands…` failed in a full run, on two cores. Alone, it failed 2 of 16 times on two cores and none of 16 on four or eight.

**Cause.** The test holds the followers' entries back for about a second, which is longer than their election timeout, and then healed entries and votes at once. In both traced failures a follower
had reached term 2 before the first entry came. That is a correct election, and not the refused command that the test is about. The first guess, the leader's own limit of 5 s, was wrong.

**Change.** Votes stay lost after the entries flow. A leader that refuses a command still resigns, and still fails the test. More cores would only have made the race rarer.

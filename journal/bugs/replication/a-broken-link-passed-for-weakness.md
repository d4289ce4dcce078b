# Two nodes that couldn't reach each other lost their shares
<!-- index: Replication and health | each had dropped the other from its in-sync sets, which counted as lateness for ever -->

**Symptom.** On [six virtual machines](../../experiments/where-the-time-goes-on-separate-machines.md#six-nodes-on-which-the-relay-keeps-up), two nodes were cut every 6 s until they had 5 to 8% of a share.
They had the fastest commits and the most idle cores. The other four fell 20 s behind.

**A wrong guess,** from reading: that a longer path made them late as followers, and that every cut needed a check that it had helped. A far node needs none. As its peers fill, their delays rise to its own, and the cuts end.

**Cause.** Cuts come every 6 s only at the greatest lateness, which a node gets for having left an in-sync set. The nodes' records showed it: in one second node 5 changed 10 sets and node 6 changed 12, and neither changed another for two minutes.
`safe-to-stop` said meanwhile that node 5 didn't reach its copies. So each had dropped the other, and committed fast because it waited for one follower.
The path between the two machines is the likely reason, and that is inferred: only those two had dropped followers in an earlier run too, with other processes.

One broken link is nobody's fault, since that takes two witnesses. So neither node was demoted, and both stayed very late, whatever they shed.

**Fix.** A node that is too weak falls behind in hot journals first. If every leader that has dropped it has done so in a quiet or a groups' journal too, and some other leader has dropped it nowhere, the absence isn't lateness.
Nor is its catching up afterwards. Its measured delays still count.

The controller's record of stalled links would also have served, but leaves out a link that is merely slow.

**Test.** `PeakFaultsTest.twoNodesThatDoNotReachEachOtherKeepTheirShares`. Without the fix, both nodes were cut.

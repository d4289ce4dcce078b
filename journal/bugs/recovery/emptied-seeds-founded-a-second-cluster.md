# Keeping the side that stays apart founded a second cluster
<!-- index: Recovery from a loss | nodes now go on calling those that keep them out -->

Found by an independent test of the operator's tools.

**How it showed.** Three seeds had been decommissioned, came back from old copies, and accepted a loss. The operator kept the other side, and started the seeds with empty disks, as the runbook said. They founded a new cluster, and both were healthy.

**Cause.** Empty seeds know that a cluster exists only if it calls them. A node calls a seed that its metadata doesn't list only while it starts.

**Fix.** A node goes on calling one that has kept it out, until that answers as a member of its era or of another cluster (`Greeter`). So the warning that it stays apart now lasts as long as the split does.
That is only in memory, so the runbook also has the emptied nodes name the kept side as their `--controllers`, which needs no call.

**Not chosen.** Calling every seed for ever would draw in any new cluster that is started at a decommissioned machine's address.

**Cost.** Up to ten tries a second to connect to each such node, until the caller restarts.

**Test.** `ForgottenNodesTest.emptiedSeedsJoin…`.

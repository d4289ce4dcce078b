# A take-over trusts marks from before a rollback
<!-- index: Storage | only a finalised cluster's silence shows that it has stopped -->

**Found by** an independent test of upgrades. One node of an idle 0.2.0 cluster tried the new release, and went back. A trial restore then took the live cluster's prefix over without `--stopped`, and erased all its 400 messages.

**Cause.** Any node's mark counted as proof that the nodes would answer a probe. The mark outlived the rollback.

**Fix.** Nodes write one more mark once the cluster version is 2, and only that counts. It costs one PUT for each node at most.

**Test.** `TakeOverTest.theMarksOfNodesThatCouldHaveGoneBack…`.

# A finished restore asked for a new cluster
<!-- index: Storage | run again after its last step, it didn't say that it was done -->

**Found by** an independent test of the operator's tools.

**How it showed.** The command's node died after the last step, so the command said to run it again. The second run said "this cluster has had topics or groups", though all was restored and served.

**Cause.** Only an unfinished restore was recognised.

**Fix.** The second run says that the cluster has been restored from that prefix, and up to what time. It still fails, since somebody who runs it days later, to undo a deletion, must not take it for a success.

**Test.** `RestorePlanTest.aRestoreThatIsRunAgainAfterItsLastStep…`.

# Bug: `controller accept-loss` succeeded while the controllers still waited
<!-- index: Recovery from a loss | `controller accept-loss` exited 0 though the controllers didn't go on; still open if the node stops meanwhile -->

**How it showed.** Every controller's disk was empty, and one was down. `--yes` printed "The controllers go on" and exited 0, but they waited for the third, as they must before they choose a cluster id.
Found during [another fix](../controller/a-new-cluster-takes-a-live-ones-id.md).

**Cause.** The command reported that its order had arrived, and never looked at what came of it.

**Fix.** It waits up to 30 s for the controller that it told to vote again, and otherwise fails and says what to do. A node that has stopped by then counts as having gone on, since those that ran on the lost metadata are meant to stop.

**Test.** `AcceptLossTest.itFailsIfTheControllerStillWaitsAfterwards`. The stand-in for the controllers used to stay halted after the order, and now goes on unless a test says otherwise.

**Cost.** The command takes as long as the controllers do, and that test takes 30 s.

## What is left

Found by a tester of accepted loss, in 2 runs of 2. The controller that had been told was restarted during the 30 s. The command printed "The controllers go on" and exited 0, while they still waited, and the restart had dropped the operator's word.
A refused connection looks the same whether the node stopped because they went on, or was killed or restarted.

**No fix was tried.** The command could ask the other controllers then, and say that it doesn't know if none answers. `AcceptLossTest.orIfItIsStoppedWhileItWaits` is expected to fail.

# A node exited when it couldn't open a file
<!-- index: Storage | a shortage of file handles stopped the store, which now waits for one -->

**Found by** an independent test of the core, which made `openat` fail with ENFILE for 5 s. The node exited with "the disk failed", in 4 runs of 4. Nothing was lost, and it caught up when it was started again.

**Cause.** The store stopped at any failure to write but a full disk, since it can't tell what state the step has left.

**Fix.** A call that fails to *open* has changed nothing, so it is repeated for up to a minute (`PatientDisk`). To the rest of the store the disk is only slow, which it already copes with.
Treating it as a full disk would have needed a case in each of a dozen steps, and would have told operators to add space.

**Test.** `OutOfDescriptorsTest.aRunningStoreOutlastsABriefShortage`.

**Cost.** Reads wait too, where they used to fail.

**What stays.** Java gives the cause only as text, so a node whose system speaks another language still exits. So does one that waits for over a minute, since the shortage may be its own.
A controller's log is opened by Ratis, which doesn't wait.

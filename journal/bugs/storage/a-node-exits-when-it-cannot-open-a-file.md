# A node exits when it can't open a file
<!-- index: Storage | open: a shortage of the machine's file handles stops the store -->

**Found by** an independent test of the core, which made `openat` fail with ENFILE for 5 s. The node exited with "the disk failed", in 4 runs of 4. Nothing was lost, and it caught up when it was started again.

**Cause.** The store stops at any failure to write but a full disk, since it can't tell what state the step has left.

**Not fixed, and no fix was tried.** Only the message was mended, so that it doesn't blame a sound disk. A step that fails to *open* has changed nothing, so it could wait and repeat as for a full disk. Java gives the cause only as text in the user's language.

**Test.** `OutOfDescriptorsTest.aRunningStoreOutlastsABriefShortage`, which is expected to fail.

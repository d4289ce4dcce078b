# Deleted messages stay in the bucket after a loss
<!-- index: Storage | the objects of a lost epoch were never swept -->

**Found by** a reading of the limits that the docs admitted, and then of the sweep.

**How it showed.** A loss that took a whole epoch of a journal left that epoch's objects in the bucket for good, even after `quire tier resume-deletion`, and even if their topics were deleted.

**Cause.** The sweep spared every object of an epoch that the journal's history lacks, since it may be the only copy of what was lost. Nothing ended that.

**Fix.** Such an object is retired once the loss has been accepted, and deleted once deletion is resumed.

**What stays as it is.** After a loss, or a restore, erasure still waits for the operator, and `quire status` says so all the while.

| option | why not |
|---|---|
| Resume by itself after some days | It would delete the only copy of lost messages, or what the old cluster still serves, on nobody's word |
| Erase only deleted topics meanwhile | Topics share objects, and the backups from before the loss name those objects by position. Rewriting one spoils them for every other topic in it |

**Test.** `TieringAfterALossTest.nothingIsDeletedUntilAnOperatorResumesIt`, with a whole epoch lost.

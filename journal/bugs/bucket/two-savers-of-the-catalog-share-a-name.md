# Two savers of the catalog write under one name
<!-- index: Storage | a replaced saver finished its step beside its successor -->

**Found by** the check for exceptions that futures swallow. The simulated bucket had refused a catalog's backup that "was written again with other bytes", and nobody saw it.

**Cause.** A node that stops saving the catalog dropped its `CatalogBackups`, and made another when it began again. The first could still be waiting for the controller. One answer then released both in the
same millisecond, so both wrote the same name. Either could fail to read its own back.

**Fix.** A saver that has been dropped takes no further step.

**Test.** Seed 37 of `RestorePlanTest.aRestoreAmid…` failed with that exception before.

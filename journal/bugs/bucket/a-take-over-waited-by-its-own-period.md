# A take-over waited by its own period, and erased a live cluster
<!-- index: Storage | nodes now mark their period under each prefix that they use -->

**Found by** an independent test of the operator's tools.

**How it showed.** A trial cluster uploaded every 2 s, and the live one every 30. `quire tier take-over` waited 6 s for an answer, got none, and deleted all the live cluster's backups.

**Cause.** Both waits were worked out from the heir's own `bucket.upload.seconds`.

**Fix.** Each node leaves a mark with its period, and the take-over goes by the longest (`PeriodMarker`). Another cluster that was restored from the prefix leaves one too, if its period is longer.
With no mark, as from 0.4.0, it waits the 90 s that suffice for any period.

| other option | verdict |
|---|---|
| Always wait 90 s | Simplest, but it makes every trial and test with short periods that slow |
| Put the period in the catalog's backup | It has only its saver's, knows nothing of other restored clusters, and would wait for cluster version 4 |

**Tests.** `TakeOverTest.theWaitForAnAnswer…` and `anotherRestoredClusterThatLooksLessOften…`.

**Cost.** A listing at each start. A restored cluster with a longer period writes one key under the old prefix before its take-over.

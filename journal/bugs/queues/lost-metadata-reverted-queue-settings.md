# Lost metadata took a queue's settings back
<!-- index: Consumer groups and queues | The safer value of each setting is kept -->

A review of the documents found that only the dead-letter topic survived an accepted loss of metadata. A queue could so turn `read_uncommitted`, or deliver delayed jobs early.

**Cause.** `CatalogRescue` knew of that one setting.

**Fix.** `GroupSettings.saferWith` merges the two versions. A node's copy may be older than the controllers', so the later can't simply be taken.

**Tests.** `OldCatalogTest.aQueueKeepsTheSaferOfEachOfItsSettings`.

# Tenants aren't backed up before the first topic
<!-- index: Storage | only journal 0's leader saved the catalog -->

**Found by** an independent test that followed other tests' leads. After 20 periods a cluster with tenants had no backup, and `tier status` showed no lag.

**Cause.** The leader of journal 0 saves the catalog, and journals are made with the first topic.

**Fix.** Until then the first running node does it. A cluster that has never had a tenant still saves nothing: an empty backup in a cluster that awaits a restore could later pass for a real one.

**Test.** `RestorePlanTest.tenantsAreBackedUpBeforeThereIsAnyTopic`.

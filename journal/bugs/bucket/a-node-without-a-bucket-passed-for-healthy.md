# A node without a bucket passed for healthy
<!-- index: Storage | it warns, is demoted, fails its reads, and nothing is evicted or freed on its account -->

**Found by** an independent test of backups. One of three nodes was restarted without its `bucket.*` settings. It led its journals again: 160 of 480 evicted messages could be read by no consumer, and 160 new ones reached no backup.
The cluster was HEALTHY, and a search by time was never answered.

| cause | fix |
|---|---|
| A node without a bucket checked nothing | It learns that there is one from the metadata, or from its replicas' uploads, and warns. `quire_bucket_warnings` counts that. One other node names it too |
| Nothing kept it from leading | It reports the fault `no_bucket`, as does a node with another prefix, and is demoted |
| `Downloads` counted a job, and then threw outside its future, so the job never ended | The call is inside the future |
| Its mark from before the restart still let the others evict | Each run leaves a mark of its own, and only the latest run's counts |
| Having no `BackupPart`, it freed what a cleaning had replaced in another journal, which the last backup needs | It frees only what needs no backup |

**What is left.** Demotion needs cluster version 4, and takes a third of the nodes at most. A node that isn't demoted goes on leading, under the warning.

**Cost.** A PUT and a DELETE at each start, and a listing from each node whenever one starts or stops. While a node lacks the place, the others list every 2 s.

**Tests.** `BucketPlaceTest`.

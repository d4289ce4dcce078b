# Drained, on a starting node's word

**Seen.** `quire node decommission` said "holds nothing now. Stop it" and exited 0, if the node that it asked restarted meanwhile.
Obeying it for three nodes left 16 partitions with no copy. `journal list` and `tenant usage` printed empty tables and exited 0.

**Cause.** A starting node answers `/api/cluster` before it has metadata, and the command took "not listed" for "drained".

**Fix.** The survey has a controller confirm the metadata, before it asks the nodes and again after, and the report says whether that
worked (`current`). `decommission`, `maintenance --wait` and `journal accept-loss` act only on a current report, and the first two fail if somebody
changes the node's duty meanwhile. `journal list`, `journal describe` and `tenant usage` show what there is, but then exit 3. An unconfirmed
report is never HEALTHY. `status` still exits 0, since it is for outages and says itself what it lacks. A node without metadata
gives no `quire_cluster_*` metrics.

**Tests.** `StaleNodeTest`, and `DiagnosisTest.aNodeThatNoControllerAnswers…`.

**Cost.** Two round trips to the controller for each report, and a second's wait where it has just gone.

# `tier take-over` marks a prefix that is in use
<!-- index: Storage | it checks the owner, and asks whether any node still runs -->

**Found by** independent tests of the bucket. After a chain of restores it marked the cluster's own prefix, or a stranger's, whose backups then stopped. It also took an idle cluster for a stopped one, and later erased its messages.

**Cause.** Predecessors are remembered by the names of their prefixes, which can be used again. Only backups showed that a cluster lived, and a node looked for the mark only as it started.

**Fix.** A prefix is marked only while the predecessor's own key is under `owner/`. The command leaves a probe there, which any running node answers at its next check. A heartbeat would have been simpler, but an idle
cluster is promised to write nothing. Before the old backups go, the restore's plan is run on the new cluster's own. Nodes look for the mark every 30 s, and before each eviction.

An independent test of this fix found two more victims. A second cluster that was restored from the same prefix lost all its messages, so restored clusters now answer under their predecessors' prefixes too.
And a live cluster of 0.2.0 never answers. Its prefix has no node's mark, and the command then needs `--stopped`.

**Cost.** The command waits 90 s. It still can't hear a cluster that is paused, or cut off from the bucket.

**Tests.** `TakeOverTest`, and `PrefixClaimTest.aRunningClusterAnswersAProbeAndNoticesATakeOver`.

# A second key on half of the nodes went unreported
<!-- index: Storage | a tie warns on both sides, and so does another period -->

**Found by** an independent test of the operator's tools. Two of four nodes had another `bucket.key`. `quire tier status` exited 0, and a restore with one of the keys failed.

**Cause.** A node warned only if another key was on more nodes than its own.

**Fix.** It also warns on a tie, and names the others. So some node warns whenever two keys differ. `bucket.upload.seconds`, which nobody compared, is treated alike.

**Cost.** The cluster is DEGRADED while a rolling restart changes the period, as it is while one changes the key.

**Tests.** `PrefixClaimTest.aSecondKeyOnHalfOfTheNodesIsNamed` and `aNodeWithAnotherPeriodIsNamedAndGoesOnUploading`.

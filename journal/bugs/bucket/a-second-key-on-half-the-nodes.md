# A second key on half of the nodes went unreported
<!-- index: Storage | a tie warns on both sides -->

**Found by** an independent test of the operator's tools. Two of four nodes had another `bucket.key`. `quire tier status` exited 0, and a restore with one of the keys failed.

**Cause.** A node warned only if another key was on more nodes than its own.

**Fix.** It also warns on a tie, and names the others. So some node warns whenever two keys differ.

**A fault of the fix.** At first a different `bucket.upload.seconds` was treated alike. A second independent test found that a rolling restart which changes it then never passed `quire cluster health --wait`.
Nothing is lost by a mixed period, so that warning was removed, and the period with it from the marks of runs.

**Tests.** `PrefixClaimTest.aSecondKeyOnHalfOfTheNodesIsNamed` and `aNodeWithAnotherPeriodIsHealthyAndGoesOnUploading`.

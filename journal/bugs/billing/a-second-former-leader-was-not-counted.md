# A second former leader's groups were not counted
<!-- index: Bills and quotas | found by a seed as a cluster left version 2 -->

**Found by** the simulator, with seed 20000179, once other changes had shifted its course. A node counted a journal's groups against no quota for a moment, just after the upgrade from version 2 was finalised.

**Cause.** At version 2, holdings are told by node, and a former leader's count until its successor has loaded the journal. Only the first former leader was remembered. A second one had loaded the journal and told of its groups, and then lost power before it had said that this was all.

**Fix.** `GroupLeaders` keeps every former leader until the journal is loaded. **Cost.** At version 2, such groups may count twice for that long.

**Test.** That seed, in `RandomSchedulesTest`.

# A handover that was chosen and called off for ever
<!-- index: Replication and health | an idle cluster committed one row every second -->

**Seen.** In simulated seed 2033, an idle cluster committed the same journal's row every second, and the journal never reached its preferred leader.

**Cause.** The journal was pinned while its handover waited, so `ElectiveHandovers` called that off. No other journal would do, so the same commit chose it again. The next second it still
looked like the first handover, and was called off again. A rule that kept a new controller from evening out pinned journals had hidden this, and went with [`Lateness`](../../decisions/one-capacity-for-each-node.md).

**Fix.** A handover that has been called off is forgotten. `FragileTenantsTest` has the case.

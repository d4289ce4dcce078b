# An expired controller was called absent
<!-- index: The controller | it went on leading over its open links, where no command could reach it -->

Found by an independent test of the operator's tools.

**How it showed.** The active controller's certificate expired. It went on committing, while `quire status` said that there was no controller.

**Cause.** Such a node gave up its journals, but not the quorum's leadership. Reports need new connections, which it could no longer take.

**Fix.** It hands the quorum over once it is demoted for its certificate. Certificates that expire together demote nobody, so leadership doesn't go round then.

**Rejected.** Only rewording the report. That leader also couldn't replace a connection to another voter.

**Test.** `ExpiredControllerTest`. The fix costs one handover.

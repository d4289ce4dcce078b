# Innocent tenants were held back, and a sound node counted as full
<!-- index: Replication and health | a window that had closed in vain stayed at a quarter, and a slow tenth of commits passed for an overload -->

**Found by** an independent review of the design, with a model of the real classes.

**How it showed.** With quiet commits of 63 ms that no load caused, hot tenants fell further behind for good. With a slow tail alone, `quire_held_back_seconds_total` grew though the window was open, and the controller took the cluster for full.

**Cause.** After closing in vain, the window was still cut, only to a higher floor. And the metric and the controller used the verdict on a tenth of commits, while the window used that on most.

**Fix.** [One verdict](../../decisions/one-meaning-of-late.md), which sets aside a delay that outlasts the closed window.

**Test.** `WindowSizeTest`. Without the fix the window was whole in none of 900 ticks, and a slow fifth of commits made 9.8 s of 10 count as overloaded.

**Cost.** Where commits are slow for another reason, a flood may add 25 ms to them. After 30 s, and then less often, the window closes for about 2 s, to see whether that still holds.

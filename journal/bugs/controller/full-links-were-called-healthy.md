# A cluster whose links were all full was called healthy
<!-- index: The controller | a node said that it held tenants back only while quiet writes were late -->

**Found by** an independent test of load control, in [the change to one meaning of late](../../decisions/one-meaning-of-late.md). 0.4.0 didn't have it.

**How it showed.** With every link capped at 150 or 200 Mbit/s, busy tenants got half of what they offered or less. The status was HEALTHY in 24 looks of 24.

**Cause.** The pacer keeps most quiet writes on time on a full link, and what delay stays is set aside. A node reported holding back only while they were late.

**Fix.** It also does while busy tenants wait for the window and a hot journal's link is full (`BackgroundBudget`).

**Test.** `WindowSizeTest.aNodeIsOverloadedWhileTenantsWaitForAFullLink…`.

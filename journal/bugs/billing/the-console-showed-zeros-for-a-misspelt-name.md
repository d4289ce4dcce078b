# The console's routes showed zeros for a misspelt tenant
<!-- index: Bills and quotas | an operator's typo got an empty bill, no use and no metrics, with status 200 -->

**Found by** [trying earlier bugs through the console](../../experiments/earlier-bugs-through-sqs.md).

**How it showed.** `/api/account/bills`, `/api/account/use`, `/api/account/refusals` and `/api/metrics` answered an operator's `tenant=acmee` with 200 and nothing. `/api/account` said 404.

**Cause.** [The earlier fix](a-bill-for-a-misspelt-name.md) was in the command alone.

**Fix.** They give 404 if a confirmed catalog has no such tenant. A deleted tenant's bills are still shown. While authentication is off, any name is a tenant's, so nothing changes.

**Left as it is.** `/api/usage` and `/api/bills` are what a billing program adds up, and must answer for a deleted tenant that had no use in the period.

**Test.** `NewTenantTest.anOperatorWhoMisspellsATenantIsShownNoZeros`.

**Cost.** A round trip to the controller for a name that the node doesn't know.

# `GET /api/queue` didn't say whether a queue was counted
<!-- index: Consumer groups and queues | its reference named a field that only the command had -->

**Found by** an independent check of the promises. A caller that followed the reference took every queue's counts for lower bounds.

**Cause.** The HTTP view copies the report's fields one by one, and wasn't given the new one.

**Fix.** It has `counted` too. **Test.** `TenantConsoleTest.aNewQueueAndANewQuota…`. **Cost.** None.

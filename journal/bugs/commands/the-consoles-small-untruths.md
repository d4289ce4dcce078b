# The console's small untruths
<!-- index: Commands and deployment | a false tenant, old quotas, and a queue that wasn't listed -->

**Found by** an independent test that used the console as a new tenant would.

| what | cause | fix |
|---|---|---|
| `__consumer_offsets` among the busiest writers, with a tenant's page | Groups' state is written as a tenant of its own | `BusiestTenants` leaves it out |
| Old limits beside live use | The panel got the quotas once | It asks for both each time |
| "No queues" for a topic until its first message | The inventory asked only written partitions for their queues | It asks each topic's first partition too |
| Enter on a link in a list of the busiest did nothing | The list is drawn each second | It keeps the focus, as panels do. No test |
| "Quiet" latency was 97% one busy tenant's | It counts every partition that isn't hot by itself | The heading says so. No test |

**Cost.** An inventory makes one more look-up for each topic that was never written.

**Tests.** `BusiestTenantsTest.groupsStateIsNoTenant` and `TenantConsoleTest.aNewQueueAndANewQuota…`.

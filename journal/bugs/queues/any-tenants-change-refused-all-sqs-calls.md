# Any tenant's change refused all SQS calls on their way
<!-- index: Consumer groups and queues | a slow call could never succeed while tenants were being made -->

**Found by** reading, and shown in the simulator.

**Cause.** A leader refuses a call whose login was checked by metadata older than the last change of rights. It took any tenant's change for that, so a call that was slower than the time between two changes failed at every try.

**Fix.** It goes by the queue's own tenant's last change. It remembers the latest 4,096, and one version for all the rest.

**Test.** `SqsLostCallsTest.anotherTenantsChangesHoldUpNoRequest`. It costs nothing.

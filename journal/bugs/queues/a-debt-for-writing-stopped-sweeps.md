# A debt for writing stopped a delayed queue's deliveries
<!-- index: Consumer groups and queues | a sweep rested for its tenant's bytes-in too -->

**Found by** an independent test of SQS. While a tenant's Kafka producers ran at its `bytes-in`, a queue with one delayed message gave out few of its 800 visible ones, and receives got 503. Share groups with delayed delivery had the same code.

**Cause.** Sweeps and dead letters shared one rest, which was the longer of the tenant's debts for reading and for writing. A sweep writes nothing.

**Fix.** A sweep rests only as long as a receive would. It costs nothing.

**Test.** `SqsReadsTest.aDebtForWritingHoldsUpNoSweep`.

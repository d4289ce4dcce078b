# SQS senders stored ten times their quota
<!-- index: Security and isolation | a large send waited for the debt at its head, and paid once it was parsed -->

Found by an independent test of tenants.

**How it showed.** With `bytes-in` at 100 kB a second, 40 threads that sent 500 kB each stored 5 to 10 times that.

**Cause.** All that waited for a debt saw it end together, since none paid until it had been read and parsed. A meter forgives all but 20 s of debt. Kafka's producers had had the same bug.

**Fix.** A large request pays as it is let in, and looks at the debt again after each wait for memory. The same load now stores 1.1 times the quota.

**Test.** `SqsAdmissionTest.sendsThatHaveWaited…`.

**Cost.** A large request that turns out to be wrong counts against `bytes-in`, as a Produce request does.

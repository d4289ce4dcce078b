# Long polls with large parameters ended every node
<!-- index: Security and isolation | an SQS request gave its memory back while it kept what it was sent -->

Found by independent tests of tenants and of limits.

**How it showed.** One tenant with the default quotas sent long polls that each named a message attribute of 4 million characters. About 125 filled a heap of 1 GiB, and all three nodes had exited within 14 s. `quire_client_held_bytes` showed 11 MiB.

**Cause.** A request that wasn't a send gave back its whole reservation once it was parsed, but its action kept the parsed text until it answered. So did every other action that waits: for a controller, a leader or a debt.
A request's head was kept too, and 8 KiB of tiny headers take about 200 KB of heap.

**Fix.** Only a send may have over 16 KiB or 256 values, and a head has 100 headers at most. Every request stays charged for its head, its body and its values until it is answered.
The first 4 KiB of one that may wait long count as part of its connection, or 30,000 ordinary long polls would fill the pool that writes use.

**Tests.** `SqsAdmissionTest.aLongPollMayNotKeep…`, `AdmissionTest`.

**Cost.** A receive can name at most about 250 attributes. A message has ten.

# A tenant that stored nothing was refused for its archive

**How it showed.** A tester of [the archives](forgotten-producers-are-archived.md) gave a tenant a quota of 1 MB, started 34,000 producers and deleted their messages. Every write was then refused
for `stored-bytes`, though usage said 0, and nothing but deleting the topic made room.

**Cause.** All of an archive beyond 1 MiB counted toward the quota.

**Fix.** A tenant's archives have 100 GiB of their own, whatever its quota, shared evenly by its partitions. With five partitions that is over 130 million producers on each within three days,
and with 1,000 about 700,000.

**Tests.** `ProducerArchiveTest.aTenantThatStoresNothing…`, and the one after it for the bound.

**Cost.** A hostile tenant can take 100 GiB more than its quota.

**What is left.** Beyond the allowance the refusal is as it was (`notEvenSuchATenant…`, expected to fail). Counting nothing would let a tenant that makes its 10,000 requests a second store, at 100 bytes a row, 86 GB a day
at each node, and dropping rows early would turn retries into duplicates. Slowing such a tenant's new producers instead of refusing its writes has not been tried.

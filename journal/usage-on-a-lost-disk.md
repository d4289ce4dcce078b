# Usage on a lost disk

**Seen.** A tenant's billed bytes fell when a node lost its disk, or was retired.

**Cause.** Only the node that counted them kept them.

**Fix.** What one node counts on one disk is a *share*. Its totals only grow, so copies are merged by taking the larger, and nothing is counted twice however often it is sent.
Each share has three keepers: its node and the next by id, on other hosts if there are any (`UsageCopies`). Whoever has a share sends the keepers the rows that they haven't confirmed,
every five seconds, at a poll and at a clean stop. So a lost node's share gets new keepers like any other, and an idle cluster sends and flushes nothing. `quire tenant usage` counts each share once.
`decommission` waits until two nodes that stay have all that the node holds. A node on an old copy of its disk is sent its own later totals, and counts on from those.

**Other choices.** The controllers' log would carry up to 900,000 rows, and a commit from every node every five seconds. A share for each run instead of each disk would add 30,000 rows at every restart, for ever.

**Tests.** `UsageTest.itOutlastsALostDisk`, `UsageCopiesTest`, and `StaleNodeTest` for the wait.

**Cost.** Under traffic, each node rewrites two more shares every five seconds, twice each: 1.5 MB a share if 30,000 tenants have used that node. A poll waits up to 2 s for the copies. Each lost or retired disk leaves a share
for good. One more field in a message between nodes.

**What can still be lost.** What a node counted in the five seconds before it crashed, unless it was polled; or since it last reached a keeper, if its disk goes too. A share whose three keepers' disks all go at once. And a node on an old copy of its disk
that counts more for a tenant than the copy lacked, before it hears from a keeper, loses what the copy lacked.

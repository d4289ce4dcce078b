# Usage across restarts

**Seen.** A tenant's billed bytes fell to zero at each restart, even a clean one.

**Cause.** The totals were only in memory.

**Fix.** A node saves them every five seconds if they have changed, at a clean stop, and before it reports them (`UsageKeeper`). Two checksummed files are
overwritten in turn, so one is always whole and a full disk needs no new room. Each row has its tenant's id, and the files their cluster's.

**Tests.** `UsageTest` and `UsageFilesTest`.

**Cost.** Two flushes of about 50 bytes for each tenant, every five seconds while there is traffic and at each poll.

**Still open.** A crash loses up to five seconds that were never reported; closing that takes a flush for every fetch. [A lost disk](usage-on-a-lost-disk.md) loses no more than that.

**Found in review.** A read error at the start was taken for no totals, and the next save overwrote both files. The node now saves nothing until it has read them, tries again at each save, and
adds them to what it has counted meanwhile. Until then `sinceMillis` is 0, and `quire tenant usage` fails (`UsageKeeperTest`).

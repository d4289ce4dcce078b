# A catch-up waited for a cleaned copy whose id was taken again
<!-- index: Replication and health | the source thought itself behind, for ever -->

**How it showed.** In seed 30000030, a replica never caught up.

**Cause.** The state that it was copying listed a cleaned copy of a compacted partition. The source dropped that copy, and a later, shorter one took the same id, since ids repeat after 128 copies.
The source saw a partition that ended before the wanted range, and answered that it hadn't got that far yet.

**Fix.** A source that has applied the asker's position, and whose partition is too short, treats it as deleted (`CopySource.read`, `CopySourceOrderTest`).

**Still open.** A later copy that does cover the range is served in the old one's place. No schedule has shown harm from that.

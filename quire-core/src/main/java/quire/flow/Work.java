package quire.flow;

/** The kinds of background work, and the rates between which each is held. */
public enum Work {
    /** Committed entries that a leader sends to a follower outside the in-sync set. */
    FEED(16, 2),
    /** Batches that are read for a replica too far behind to be fed. */
    COPY(16, 2),
    /** Consumers' reads from the disk. A reader thread's time is charged at 512 MiB a second. */
    BACKLOG(32, 2),
    /** Every PUT. They are a steady part of the load, so they need no slow start. */
    UPLOAD(16, 64),
    /** Reading uploads back, which evictions and backups wait for. */
    PROOF(16, 64),
    /** Reads of the bucket's objects for rewriting them. */
    REWRITE(8, 16),
    /** Reads of the bucket's objects only for checking them. */
    SCRUB(1, 16);

    /** What it gets however late quiet writes are, besides twice the growth that it must outrun. */
    final long floorBytesPerSecond;

    /** As a multiple of the floor: where it starts from, and returns to when it wants no more. */
    final int usualMultiple;

    Work(int floorMibPerSecond, int usualMultiple) {
        this.floorBytesPerSecond = (long) floorMibPerSecond << 20;
        this.usualMultiple = usualMultiple;
    }
}

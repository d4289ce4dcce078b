package quire.quorum;

/** What a voter knows about its own disk. Stored and sent by ordinal. */
enum DiskState {
    /** Is empty, and has met no cluster that is already under way. */
    NEW,
    /** Is known to have lost something, or came empty to a cluster that is under way, and has not caught up yet. */
    LOST,
    /** Looks whole. It may still be an earlier copy of itself. */
    KEPT
}

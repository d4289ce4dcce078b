package quire.quorum;

/** What a voter knows about its own disk. Stored and sent by ordinal. */
enum DiskState {
    /** Started empty, with no sign of an earlier life, and has not caught up yet. */
    NEW,
    /** Is known to have lost something, and has not caught up yet. */
    LOST,
    /** Looks whole. It may still be an earlier copy of itself. */
    KEPT
}

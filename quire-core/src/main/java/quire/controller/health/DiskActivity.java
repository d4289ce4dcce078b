package quire.controller.health;

import quire.protocol.Vitals;

/** When one node's disk was last in use. A disk that is idle has no slow flushes, but shows nothing about how quick they should be. */
final class DiskActivity {
    /** Two nodes' reports of the same moment can be this far apart. */
    private static final long SKEW_NANOS = 400_000_000;

    private long flushedBytes;
    private long usedNanos;
    private long promptNanos;

    DiskActivity(long nowNanos) {
        usedNanos = nowNanos;
        promptNanos = nowNanos;
    }

    void note(Vitals vitals, long nowNanos) {
        boolean hasFlushed = vitals.flushedBytes() != flushedBytes;
        flushedBytes = vitals.flushedBytes();
        if (hasFlushed || flushedBytes == 0 || vitals.flushAgeMicros() > 0) {
            usedNanos = nowNanos;
        }
        if (hasFlushed || vitals.flushAgeMicros() == 0) {
            promptNanos = nowNanos;
        }
    }

    boolean wasUsedDuringFlushOf(DiskActivity other) {
        return usedNanos - other.promptNanos > -SKEW_NANOS;
    }
}

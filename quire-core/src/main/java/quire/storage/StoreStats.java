package quire.storage;

import quire.model.Histogram;

/**
 * What a store has done since it was opened, and how it stands.
 *
 * @param flushLatency of each write and flush of the log
 * @param rewrittenBytes written by rewriting and merging data files
 * @param indexBytes written to indexes and checkpoints
 * @param recoveryMillis how long opening took
 */
public record StoreStats(
        Histogram flushLatency,
        long logBytes,
        long rewrittenBytes,
        long indexBytes,
        long readBytes,
        long damagedRanges,
        long usedBytes,
        long freeBytes,
        int files,
        long recoveryMillis) {}

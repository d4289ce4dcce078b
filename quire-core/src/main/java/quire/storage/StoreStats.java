package quire.storage;

/**
 * What a store has done since it was opened, and how it stands.
 *
 * @param flushNanos the time that all the flushes took together
 * @param splitBytes written by splitting and merging data files
 * @param indexBytes written to indexes and checkpoints
 * @param recoveryMillis how long opening took
 */
public record StoreStats(
        long flushes,
        long flushNanos,
        long logBytes,
        long splitBytes,
        long indexBytes,
        long readBytes,
        long damagedRanges,
        long usedBytes,
        long freeBytes,
        int files,
        long recoveryMillis) {}

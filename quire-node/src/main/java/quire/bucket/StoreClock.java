package quire.bucket;

import java.util.function.LongSupplier;

/**
 * The object store's clock, which all nodes share. An answer's {@code Date} gives whole seconds, at some moment between the request
 * and the answer, so each narrows the range that the clock can be in. That is counted from elapsed time, so a step of this machine's
 * clock shows at once.
 */
final class StoreClock {
    private static final long DATE_RESOLUTION_MILLIS = 1000;
    private static final long ROUNDING_MILLIS = 5;

    private final LongSupplier elapsedMillis;
    private final LongSupplier wallMillis;

    /** The bounds of what the store's clock read when no time had elapsed. */
    private long earliestOrigin = Long.MIN_VALUE;

    private long latestOrigin = Long.MAX_VALUE;

    StoreClock(LongSupplier elapsedMillis, LongSupplier wallMillis) {
        this.elapsedMillis = elapsedMillis;
        this.wallMillis = wallMillis;
    }

    long elapsedMillis() {
        return elapsedMillis.getAsLong();
    }

    /** @param sentMillis what {@link #elapsedMillis} gave before the request was sent */
    synchronized void onAnswer(long sentMillis, long dateMillis) {
        long earliest = dateMillis - elapsedMillis.getAsLong();
        long latest = dateMillis + DATE_RESOLUTION_MILLIS - sentMillis;
        boolean hasDrifted = earliest > latestOrigin || latest < earliestOrigin;
        earliestOrigin = hasDrifted ? earliest : Math.max(earliest, earliestOrigin);
        latestOrigin = hasDrifted ? latest : Math.min(latest, latestOrigin);
    }

    /** 0 if this machine's clock is within the range, and otherwise the distance to the range's far end. */
    synchronized long aheadMillis() {
        long origin = wallMillis.getAsLong() - elapsedMillis.getAsLong();
        if (origin - ROUNDING_MILLIS > latestOrigin) {
            return earliestOrigin - origin;
        }
        return origin + ROUNDING_MILLIS < earliestOrigin ? latestOrigin - origin : 0;
    }
}

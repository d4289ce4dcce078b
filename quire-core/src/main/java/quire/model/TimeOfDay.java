package quire.model;

/** The time of day lies between these two, if at most one node's clock is wrong. They are usually the same. */
public record TimeOfDay(long earliestMillis, long latestMillis) {
    /** Clocks that are this close agree, and one that has moved further than this has been set. */
    public static final long TOLERANCE_MILLIS = 10_000;

    public static TimeOfDay of(long millis) {
        return new TimeOfDay(millis, millis);
    }

    public boolean isCertain() {
        return latestMillis - earliestMillis < TOLERANCE_MILLIS;
    }
}

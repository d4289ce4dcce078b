package quire.flow;

/** The least of the values added in the latest period and in the one before it. */
final class RecentMinimum {
    private final long periodNanos;
    private long periodStartNanos;
    private long current = Long.MAX_VALUE;
    private long previous = Long.MAX_VALUE;

    RecentMinimum(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    void add(long value, long nowNanos) {
        long ageNanos = nowNanos - periodStartNanos;
        if (current == Long.MAX_VALUE || ageNanos >= periodNanos) {
            previous = ageNanos < 2 * periodNanos ? current : Long.MAX_VALUE;
            current = value;
            periodStartNanos = nowNanos;
        }
        current = Math.min(current, value);
    }

    long get() {
        return Math.min(current, previous);
    }
}

package quire.model;

/**
 * State machines count ticks instead of reading a clock. A process that is paused or starved gets no ticks, so it doesn't
 * mistake its own absence for another node's silence.
 */
public final class Ticks {
    public static final int MILLIS = 100;
    public static final int PER_SECOND = 1000 / MILLIS;

    private Ticks() {}

    public static int ofMillis(long millis) {
        return (int) Math.ceilDiv(millis, MILLIS);
    }
}

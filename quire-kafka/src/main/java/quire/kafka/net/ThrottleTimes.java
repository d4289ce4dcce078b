package quire.kafka.net;

import java.util.concurrent.TimeUnit;

/**
 * The silences that replies to one connection's writes have asked for, and whether its client keeps to them. What it sent before
 * it was told can come at any time later, so only a write that begins to arrive when all the others have been answered shows that.
 */
final class ThrottleTimes {
    /** A write can cross a reply for so long. */
    private static final long CROSSING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /**
     * The usual limit on requests in flight. After a longer run, the next write is more likely the rest of a backlog that a full
     * socket has held up.
     */
    private static final int MOST_IN_FLIGHT = 5;

    private long toldNanos;
    private long endNanos;

    /** Of the silences that the client has certainly heard of. */
    private long heardEndNanos;

    private long answeredBefore;
    private boolean areIgnored;

    ThrottleTimes(long nowNanos) {
        toldNanos = nowNanos;
        endNanos = nowNanos;
        heardEndNanos = nowNanos;
    }

    void tell(int millis, long nowNanos) {
        noteHeard(nowNanos);
        long end = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        if (end - endNanos > 0) {
            toldNanos = nowNanos;
            endNanos = end;
        }
    }

    /** @param answered how many requests the connection has had, all of which have been read and answered */
    void arrivedAfter(long answered, long nowNanos) {
        noteHeard(nowNanos);
        if (endNanos - nowNanos <= 0) {
            areIgnored = false;
        } else if (heardEndNanos - nowNanos > 0 && answered - answeredBefore <= MOST_IN_FLIGHT) {
            areIgnored = true;
        }
        answeredBefore = answered;
    }

    private void noteHeard(long nowNanos) {
        if (nowNanos - toldNanos > CROSSING_NANOS) {
            heardEndNanos = endNanos;
        }
    }

    /** Until the client is next seen to wait one out. */
    boolean areIgnored() {
        return areIgnored;
    }
}

package quire.pacing;

import java.time.Duration;

/**
 * Bytes that end a connection's silence may have been held up by a cut, and their sender may have hung up since. TCP sends
 * the hang-up only once they have been acknowledged, so it takes a moment to show.
 */
public final class LateBytes {
    /** Shorter than any client's timeout. */
    private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Enough for a delayed acknowledgement, ours or a front door's, and a round trip of 100 ms. */
    private static final long DOUBT_NANOS = Duration.ofMillis(200).toNanos();

    private long lastArrivalNanos;
    private long doubtEndsNanos;

    public LateBytes(long connectedNanos) {
        lastArrivalNanos = connectedNanos;
        doubtEndsNanos = connectedNanos;
    }

    public void arrived(long nowNanos) {
        if (nowNanos - lastArrivalNanos > SILENCE_NANOS) {
            doubtEndsNanos = nowNanos + DOUBT_NANOS;
        }
        lastArrivalNanos = nowNanos;
    }

    public int millisInDoubt(long nowNanos) {
        return (int) Math.max(0, Math.ceilDiv(doubtEndsNanos - nowNanos, 1_000_000));
    }
}

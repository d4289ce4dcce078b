package quire.pacing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that end a connection's silence may have been held up by a cut, and their sender may have hung up since. TCP sends
 * the hang-up only once they have been acknowledged, so it takes a moment to show.
 */
public final class LateBytes {
    /** Shorter than any client's timeout. */
    private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Enough for a delayed acknowledgement, ours or a front door's, and a round trip of 100 ms. */
    private static final long DOUBT_NANOS = Duration.ofMillis(200).toNanos();

    /** What was held up comes without a lull. But so do a busy client's new requests, which can't be doubted for ever. */
    private static final long BACKLOG_NANOS = Duration.ofSeconds(5).toNanos();

    private long lastArrivalNanos;
    private long doubtEndsNanos;
    private @Nullable Long startOfLastSilence;

    public LateBytes(long connectedNanos) {
        lastArrivalNanos = connectedNanos;
        doubtEndsNanos = connectedNanos;
    }

    /** @param behindOthers whether earlier bytes have yet to be dealt with */
    public void arrived(long nowNanos, boolean behindOthers) {
        boolean backlogHasEnded =
                nowNanos - lastArrivalNanos > DOUBT_NANOS || nowNanos - doubtEndsNanos > BACKLOG_NANOS;
        if (!behindOthers && backlogHasEnded) {
            startOfLastSilence = null;
        }
        if (nowNanos - lastArrivalNanos > SILENCE_NANOS) {
            doubtEndsNanos = nowNanos + DOUBT_NANOS;
            startOfLastSilence = startOfLastSilence == null ? lastArrivalNanos : startOfLastSilence;
        }
        lastArrivalNanos = nowNanos;
    }

    /** Null once all that came after it has been dealt with. */
    public @Nullable Long startOfLastSilence() {
        return startOfLastSilence;
    }

    public int millisInDoubt(long nowNanos) {
        return (int) Math.max(0, Math.ceilDiv(doubtEndsNanos - nowNanos, 1_000_000));
    }
}

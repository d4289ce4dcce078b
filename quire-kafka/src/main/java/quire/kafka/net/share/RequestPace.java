package quire.kafka.net.share;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells when one client is too slow with sending a request, whatever its protocol. For its connection's thread. */
public final class RequestPace {
    /** How long a stalled client keeps memory that others need. */
    static final int SCARCE_STALL_SECONDS = 3;

    /** A client that sends a request, or reads a reply, more slowly than this is stalling. */
    static final int LEAST_BYTES_PER_SECOND = 4096;

    /** How many times as fast a huge request must come while others wait for its turn. */
    private static final int HUGE_REQUEST_HASTE = 128;

    private final LongSupplier seconds;
    private final long stallSeconds;

    /** When we began to wait for the client to send its next request, or the rest of it. Progress brings it forward. */
    private long waitingSinceSeconds;

    /** Progress that doesn't yet amount to a second. */
    private long uncreditedBytes;

    /** @param stallTimeout for a client that is in nobody's way */
    public RequestPace(LongSupplier seconds, Duration stallTimeout) {
        this.seconds = seconds;
        stallSeconds = stallTimeout.toSeconds();
        waitingSinceSeconds = seconds.getAsLong();
    }

    /** The client is not to blame for the time so far. */
    public void restart() {
        waitingSinceSeconds = seconds.getAsLong();
    }

    /**
     * Progress never counts beyond the present, so that a quick start doesn't pay for a long stall. Nor does it count for an overdraft
     * that others wait for, since those may be other tenants.
     */
    public void arrived(int bytes, RequestMemory.@Nullable Reservation memory) {
        if (memory == null || !memory.keepsOverdraftsWaiting()) {
            uncreditedBytes += memory != null && memory.keepsHugeOnesWaiting() ? bytes / HUGE_REQUEST_HASTE : bytes;
            waitingSinceSeconds =
                    Math.min(seconds.getAsLong(), waitingSinceSeconds + uncreditedBytes / LEAST_BYTES_PER_SECOND);
            uncreditedBytes %= LEAST_BYTES_PER_SECOND;
        }
    }

    public long waitedSeconds() {
        return seconds.getAsLong() - waitingSinceSeconds;
    }

    /** For a request of which more is awaited. */
    public boolean isOverdue(RequestMemory.@Nullable Reservation memory) {
        boolean isInTheWay = memory != null && !memory.isEmpty() && memory.keepsOthersWaiting();
        return waitedSeconds() > (isInTheWay ? Math.min(stallSeconds, SCARCE_STALL_SECONDS) : stallSeconds);
    }
}

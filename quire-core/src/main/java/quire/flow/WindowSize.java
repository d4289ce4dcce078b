package quire.flow;

/**
 * How much an {@link InFlightWindow} admits. No fixed size will do: where commits take 50 ms busy tenants need megabytes
 * to keep up, while on a full disk or CPU those same megabytes are what a quiet write would wait behind.
 *
 * <p>So it shrinks while quiet writes are {@linkplain QuietDelay late}, and grows while they are on time.
 * See journal/decisions/holding-hot-tenants-back.md.
 */
final class WindowSize {
    private static final double CUT = 0.7;
    private static final double GROWTH = 1.125;

    /** So much keeps any ordinary path full. More would only wait for a link in order, where tenants can't take turns. */
    private static final double TICKS_OF_COMMITS = 2.5;

    private static final int LEAST_PATH_BYTES = 1 << 20;

    /** Slow enough to ride out a stall. */
    private static final double FADING = 0.9;

    private final int maxBytes;
    private final int usualBytes;
    private final int leastBytes;
    private final QuietDelay quietDelay;
    private int bytes;
    private long releasedInTick;
    private double pathBytes;

    WindowSize(int maxBytes, QuietDelay quietDelay) {
        this.maxBytes = maxBytes;
        this.usualBytes = maxBytes / 4;
        this.leastBytes = maxBytes / 32;
        this.quietDelay = quietDelay;
        this.bytes = usualBytes;
    }

    /** One tenant may have half as much. */
    int bytes() {
        return bytes;
    }

    /** Beyond this, each tenant has only an equal share of it. */
    int sharedBytes() {
        return (int) Math.min(bytes, Math.max(LEAST_PATH_BYTES, pathBytes));
    }

    /** What a journal may have in large batches whatever the others hold, so that those which have stalled don't stop it. */
    int journalBytes() {
        return bytes < usualBytes ? 0 : bytes / 4;
    }

    void onHeldBack() {
        quietDelay.noteHeldBack(bytes >= 2 * leastBytes);
    }

    void onRelease(int cost) {
        releasedInTick += cost;
        pathBytes = Math.max(pathBytes, releasedInTick * TICKS_OF_COMMITS);
    }

    void tick() {
        double next = switch (quietDelay.verdict()) {
            case LATE -> CUT * bytes;
            case UNKNOWN -> bytes;
            case ON_TIME, IDLE -> GROWTH * bytes;
            case EXCUSED -> Math.max(bytes, usualBytes);
        };
        // Room that nobody uses would be the next flood's for nothing.
        int wanted = Math.clamp((long) (2 * pathBytes), usualBytes, maxBytes);
        bytes = Math.clamp((long) next, leastBytes, wanted);
        releasedInTick = 0;
        pathBytes *= FADING;
    }
}

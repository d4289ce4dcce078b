package quire.broker.status;

import quire.model.Ticks;

/** Bytes a second, over the last complete interval of a few seconds. */
public final class ByteRateMeter {
    private static final int INTERVAL_SECONDS = 2;

    private long bytes;
    private int ticks;
    private long bytesPerSecond;

    public void add(int more) {
        bytes += more;
    }

    public void tick() {
        if (++ticks == INTERVAL_SECONDS * Ticks.PER_SECOND) {
            bytesPerSecond = bytes / INTERVAL_SECONDS;
            bytes = 0;
            ticks = 0;
        }
    }

    public long bytesPerSecond() {
        return bytesPerSecond;
    }
}

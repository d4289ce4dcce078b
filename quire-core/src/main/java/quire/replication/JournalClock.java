package quire.replication;

import java.util.function.LongSupplier;

/**
 * A journal's time, as one replica keeps it. It advances only with elapsed time, and is handed from leader to followers,
 * so no wall clock can make data expire early. It stands still while every replica is down.
 */
public final class JournalClock {
    private final LongSupplier elapsedMillis;
    private long offsetMillis;

    public JournalClock(LongSupplier elapsedMillis, long lastStampMillis) {
        this.elapsedMillis = elapsedMillis;
        this.offsetMillis = lastStampMillis - elapsedMillis.getAsLong();
    }

    public long nowMillis() {
        return elapsedMillis.getAsLong() + offsetMillis;
    }

    /** The journal's time has been at least this. */
    public void observe(long millis) {
        offsetMillis = Math.max(offsetMillis, millis - elapsedMillis.getAsLong());
    }
}

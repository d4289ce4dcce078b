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

    /** A clock that runs on from here, whatever this one is set to later. */
    public JournalClock copy() {
        JournalClock copy = new JournalClock(elapsedMillis, 0);
        copy.offsetMillis = offsetMillis;
        return copy;
    }

    public long nowMillis() {
        return elapsedMillis.getAsLong() + offsetMillis;
    }

    /**
     * Takes the leader's time, even if that means going back. A replica that ran on while the others were down is ahead
     * of them, and would otherwise expire fresh data as soon as it led.
     */
    public void set(long millis) {
        offsetMillis = millis - elapsedMillis.getAsLong();
    }

    /** No entry may be stamped earlier than the one before it. */
    public void raiseTo(long millis) {
        set(Math.max(millis, nowMillis()));
    }
}

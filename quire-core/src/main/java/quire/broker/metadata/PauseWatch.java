package quire.broker.metadata;

import java.util.function.LongSupplier;
import quire.model.Ticks;

/** Notices that the engine has stood still, during which its metadata may have fallen any distance behind. */
public final class PauseWatch {
    private static final long PAUSE_NANOS = 3 * Ticks.MILLIS * 1_000_000L;

    /** By then a node has caught up, or knows that it is adrift. */
    private static final int WAKING_TICKS = 5 * Ticks.PER_SECOND;

    private final LongSupplier nanos;
    private volatile long lastTickNanos;
    private volatile int wakingTicksLeft;

    public PauseWatch(LongSupplier nanos) {
        this.nanos = nanos;
        this.lastTickNanos = nanos.getAsLong();
    }

    public void tick() {
        long nowNanos = nanos.getAsLong();
        wakingTicksLeft = nowNanos - lastTickNanos > PAUSE_NANOS ? WAKING_TICKS : Math.max(0, wakingTicksLeft - 1);
        lastTickNanos = nowNanos;
    }

    /** Any thread may call it, also one that has woken before the engine. */
    public boolean hasJustWoken() {
        return nanos.getAsLong() - lastTickNanos > PAUSE_NANOS || wakingTicksLeft > 0;
    }
}

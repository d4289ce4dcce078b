package quire.broker.engine;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Elapsed time for journals, by which messages and offsets expire. Even a monotonic clock can leap, as under a faulty
 * hypervisor. That can't be told from a pause, so only the start of a long gap between ticks counts.
 */
final class SteadyClock {
    private static final long LONGEST_STEP_NANOS = Duration.ofSeconds(1).toNanos();

    private record Reading(long hostNanos, long steadyNanos) {
        long at(long laterHostNanos) {
            return steadyNanos + Math.clamp(laterHostNanos - hostNanos, 0, LONGEST_STEP_NANOS);
        }
    }

    private final LongSupplier hostNanos;
    private volatile Reading atLastTick;

    SteadyClock(LongSupplier hostNanos) {
        this.hostNanos = hostNanos;
        long now = hostNanos.getAsLong();
        atLastTick = new Reading(now, now);
    }

    void tick() {
        long now = hostNanos.getAsLong();
        atLastTick = new Reading(now, atLastTick.at(now));
    }

    /** Any thread may ask. */
    long nanos() {
        return atLastTick.at(hostNanos.getAsLong());
    }
}

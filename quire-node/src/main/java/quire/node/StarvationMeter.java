package quire.node;

import quire.model.Ticks;

/** How long one thread has lately run, and waited for a core. */
final class StarvationMeter {
    private static final long TICK_NANOS = Ticks.MILLIS * 1_000_000L;

    private final long[] ranByTick = new long[Ticks.PER_SECOND];
    private final long[] waitedByTick = new long[Ticks.PER_SECOND];

    private int slot;
    private long ranNanos;
    private long waitedNanos;

    /** For the thread that is measured. */
    void tick() {
        CpuTimes.ofThisThread().ifPresent(times -> tick(times.ranNanos(), times.waitedNanos()));
    }

    void tick(long ranEverNanos, long waitedEverNanos) {
        slot = (slot + 1) % Ticks.PER_SECOND;
        ranByTick[slot] = ranEverNanos - ranNanos;
        waitedByTick[slot] = waitedEverNanos - waitedNanos;
        ranNanos = ranEverNanos;
        waitedNanos = waitedEverNanos;
    }

    /** Between two ticks, in the last ten. Its own work counts only where that has put a tick off. For the measured thread. */
    long longestWaitMicros() {
        long longest = 0;
        for (int i = 0; i < Ticks.PER_SECOND; i++) {
            longest = Math.max(longest, waitedByTick[i] + Math.max(0, ranByTick[i] - TICK_NANOS));
        }
        return longest / 1000;
    }
}

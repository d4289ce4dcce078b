package quire.storage.logstore;

import java.util.function.LongSupplier;
import quire.model.Ticks;

/**
 * Tells a stalled store from a busy one. Both hold appends back until a checkpoint is done, but on a busy disk or a busy CPU the
 * background thread still gets somewhere, and is given as long as writes can afford to wait. The engine thread's.
 */
final class DiskStallDetector {
    private static final long TICK_NANOS = Ticks.MILLIS * 1_000_000L;
    private static final int MAX_STILL_TICKS = 2 * Ticks.PER_SECOND;
    private static final int MAX_BEHIND_TICKS = 6 * Ticks.PER_SECOND;

    private final LongSupplier cpuNanos;
    private long lastReplayWork;
    private long lastSteps;
    private long cpuNanosAtFirst;
    private long ticksBehind;
    private long ticksStill;
    private boolean isShortOfCpu;
    private boolean isStalled;

    /** @param cpuNanos how long the background thread has run or waited for a core. It is asked only while the store is behind */
    DiskStallDetector(LongSupplier cpuNanos) {
        this.cpuNanos = cpuNanos;
    }

    /** @param steps rises whenever the background thread has finished anything */
    void tick(boolean isFarBehind, long replayWork, long steps) {
        ticksBehind = isFarBehind && replayWork >= lastReplayWork ? ticksBehind + 1 : 0;
        if (ticksBehind == 1) {
            cpuNanosAtFirst = cpuNanos.getAsLong();
        }
        isShortOfCpu = ticksBehind > 1 && 2 * (cpuNanos.getAsLong() - cpuNanosAtFirst) > ticksBehind * TICK_NANOS;
        ticksStill = ticksBehind > 0 && steps == lastSteps && !isShortOfCpu ? ticksStill + 1 : 0;
        lastReplayWork = replayWork;
        lastSteps = steps;
        isStalled = ticksBehind > 0 && (isStalled || ticksStill >= MAX_STILL_TICKS || ticksBehind >= MAX_BEHIND_TICKS);
    }

    /** Only a checkpoint ends it. */
    boolean isStalled() {
        return isStalled;
    }

    /** Whether the thread has spent most of the time since the store fell behind on a core or waiting for one, and so not on the disk. */
    boolean isShortOfCpu() {
        return isShortOfCpu;
    }
}

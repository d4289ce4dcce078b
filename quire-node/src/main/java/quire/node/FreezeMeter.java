package quire.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import quire.model.Ticks;

/**
 * Tells whether something outside the process keeps freezing it, as a failing host does. Other nodes can't tell that from
 * overload, which they must excuse. It measures only while the engine's ticks are late.
 */
final class FreezeMeter {
    private static final int SPAN_TICKS = Ticks.ofMillis(400);
    private static final long LATE_SPAN_NANOS = 520_000_000;
    private static final long TRIAL_NANOS = 1_000_000_000;
    private static final long NAP_NANOS = 10_000_000;
    private static final double MOST_FROZEN_PART = 0.2;

    private final Executor thread;
    private final DoubleSupplier trial;

    private long ticks;
    private long spanStartNanos;
    private volatile boolean isInTrial;
    private volatile boolean keepsFreezing;

    /** @param trial such as {@link #frozenPartOfASecond} */
    FreezeMeter(Executor thread, DoubleSupplier trial) {
        this.thread = thread;
        this.trial = trial;
        // A process that keeps freezing would take a second to load these classes.
        thread.execute(FreezeMeter::collectingNanos);
    }

    void tick(long nowNanos) {
        if (ticks++ % SPAN_TICKS != 0) {
            return;
        }
        boolean isLate = ticks > 1 && nowNanos - spanStartNanos > LATE_SPAN_NANOS;
        spanStartNanos = nowNanos;
        if (!isLate) {
            keepsFreezing = false;
        } else if (!isInTrial) {
            isInTrial = true;
            thread.execute(() -> {
                keepsFreezing = trial.getAsDouble() > MOST_FROZEN_PART;
                isInTrial = false;
            });
        }
    }

    boolean keepsFreezing() {
        return keepsFreezing;
    }

    /** Takes short naps, and gives the part of the time that went neither on those, nor on waits for a core, nor on collections. One pause is free. */
    static double frozenPartOfASecond() {
        long collectedBefore = collectingNanos();
        Optional<CpuTimes> before = CpuTimes.ofThisThread();
        long startNanos = System.nanoTime();
        long nappedNanos = 0;
        long longestNanos = 0;
        for (; System.nanoTime() - startNanos < TRIAL_NANOS; nappedNanos += NAP_NANOS) {
            long napStartNanos = System.nanoTime();
            LockSupport.parkNanos(NAP_NANOS);
            longestNanos = Math.max(longestNanos, System.nanoTime() - napStartNanos);
        }
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        double lateNanos = elapsedNanos - nappedNanos - longestNanos - (collectingNanos() - collectedBefore);
        return CpuTimes.ofThisThread()
                .flatMap(after -> before.map(after::since))
                .map(spent -> (lateNanos - spent.ranNanos() - spent.waitedNanos()) / elapsedNanos)
                .orElse(0.0);
    }

    private static long collectingNanos() {
        return 1_000_000
                * ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
    }
}

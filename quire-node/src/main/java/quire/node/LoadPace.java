package quire.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import quire.pacing.Pace;

/**
 * The pace of a node that has cores of its own. While some of them idle, a rest would only lengthen a write. Once they are nearly
 * full, it gives the CPU that waking would take to the work that is queueing: journal/decisions/resting-when-the-cores-are-full.md.
 */
final class LoadPace implements Pace {
    static final long LONGEST_TURN_NANOS = 1_000_000;

    // The parts of its cores that the node uses where rests begin, and where they are whole. Rests save less than the
    // difference, so
    // the pace settles.
    private static final double RESTING_FROM = 0.6;
    private static final double RESTING_FULLY_FROM = 0.75;

    private final int cores;
    private volatile long turnNanos;
    private long reviewedNanos;
    private long usedNanos = -1;

    LoadPace(int cores) {
        this.cores = cores;
    }

    @Override
    public long turnNanos(int events) {
        return turnNanos;
    }

    /** Once a second. */
    void review() {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof OperatingSystemMXBean system) {
            review(system.getProcessCpuTime(), System.nanoTime());
        }
    }

    /** @param usedEverNanos by all the node's threads; negative if that is unknown */
    void review(long usedEverNanos, long nowNanos) {
        if (usedNanos >= 0) {
            double usedPart = (double) (usedEverNanos - usedNanos) / (cores * Math.max(1, nowNanos - reviewedNanos));
            double restingPart = Math.clamp((usedPart - RESTING_FROM) / (RESTING_FULLY_FROM - RESTING_FROM), 0, 1);
            turnNanos = Math.round(restingPart * LONGEST_TURN_NANOS);
        }
        usedNanos = usedEverNanos;
        reviewedNanos = nowNanos;
    }
}

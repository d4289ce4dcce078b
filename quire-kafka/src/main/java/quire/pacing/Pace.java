package quire.pacing;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * How long busy event loops rest between turns. With CPU to spare it is not at all, so a lone client that waits for each
 * reply is never slowed. It rises as the machine fills, when queueing for a core would cost more than the rest does.
 */
public final class Pace implements LongSupplier {
    private static final long LONGEST_REST_NANOS = 2_000_000;
    private static final double RELAXED_LOAD = 0.7;
    private static final double TIGHT_LOAD = 0.95;

    /** With fewer turns a second than this there is nothing to gain, so an idle node doesn't even look at the load. */
    private static final int BUSY_TURNS = 500;

    private volatile long restNanos;

    /** Loops race on it, which only ever loses counts. */
    private int turns;

    /** How long to rest. Each loop asks once a turn, which is how turns are counted. */
    @Override
    public long getAsLong() {
        turns++;
        return restNanos;
    }

    /** Call it about once a second, on a thread that may block. */
    public void review() {
        boolean busy = turns > BUSY_TURNS;
        turns = 0;
        double load = busy
                ? ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getCpuLoad()
                : 0;
        restNanos = restAfter(restNanos, load);
    }

    /** Goes half way, since resting lowers the load that it reacts to. */
    static long restAfter(long restNanos, double load) {
        double shortage = Math.clamp((load - RELAXED_LOAD) / (TIGHT_LOAD - RELAXED_LOAD), 0, 1);
        long next = (restNanos + (long) (shortage * LONGEST_REST_NANOS)) / 2;
        return next < LONGEST_REST_NANOS / 10 ? 0 : next;
    }
}

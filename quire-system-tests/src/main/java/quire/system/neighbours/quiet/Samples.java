package quire.system.neighbours.quiet;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The times of one operation. One that failed, or never ended, has taken for ever. */
public final class Samples {
    private final long start;
    private final long periodNanos;
    private final double[] millis;
    private final Map<String, Integer> errors = new TreeMap<>();

    /** @param start when the first is due, by {@link System#nanoTime} */
    Samples(long start, int perSecond, int count) {
        this.start = start;
        periodNanos = 1_000_000_000L / perSecond;
        millis = new double[count];
        Arrays.fill(millis, Double.POSITIVE_INFINITY);
    }

    public int count() {
        return millis.length;
    }

    long due(int turn) {
        return start + turn * periodNanos;
    }

    /** Timed from when it was due, so that a stall counts against everything that it held up. */
    synchronized void succeed(int turn, long now) {
        if (Double.isFinite(millis[turn])) {
            fail("seen twice");
        }
        millis[turn] = (now - due(turn)) / 1e6;
    }

    synchronized void fail(String why) {
        errors.merge(why, 1, Integer::sum);
    }

    public synchronized long unfinished() {
        return Arrays.stream(millis).filter(Double::isInfinite).count();
    }

    public synchronized Map<String, Integer> errors() {
        return new TreeMap<>(errors);
    }

    public double p99() {
        return percentile(99);
    }

    synchronized double percentile(int percent) {
        return Arrays.stream(millis).sorted().toArray()[Math.ceilDiv(percent * millis.length, 100) - 1];
    }

    /** In the order in which they were due. */
    public synchronized double[] millis() {
        return millis.clone();
    }
}

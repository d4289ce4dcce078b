package quire.broker.load;

import java.util.Arrays;
import quire.model.Ticks;

/** What one partition's writes have cost in each of the latest windows. */
final class WriteRate {
    static final int WINDOW_TICKS = 4;

    /** A burst that is over in less than a second can't reach into this many windows. */
    static final int SUSTAINED_WINDOWS = 4;

    private static final int RECENT_WINDOWS = 5;
    private static final int KEPT_WINDOWS = 32;

    /** Below this cost a second, a partition is quiet beyond doubt. That is 16 requests of 1 KiB. */
    static final long QUIET = 32 << 10;

    /** A recent rate that is this far from the estimate is a change, and not chance. */
    private static final double CHANGE = 0.3;

    private static final int BURSTS = 3;

    private final long[] costs = new long[KEPT_WINDOWS];
    private long windows;
    private long sum;
    private int quietWindows;
    private long changedAt;
    private double estimate;
    private int estimatedWindows;

    /** Whether one window's cost is reason to start watching a partition. */
    static boolean isNotable(long cost) {
        return perSecond(cost, 1) >= QUIET;
    }

    void endWindow(long cost) {
        int slot = (int) (windows++ % KEPT_WINDOWS);
        sum += cost - costs[slot];
        costs[slot] = cost;
        quietWindows = isNotable(cost) ? 0 : quietWindows + 1;
        if (Math.abs(recent() - estimate) > CHANGE * estimate) {
            changedAt = windows;
        }
        if (windows <= changedAt + RECENT_WINDOWS) {
            estimate = recent();
            estimatedWindows = RECENT_WINDOWS;
        } else {
            estimatedWindows = Math.min(estimatedWindows + 1, KEPT_WINDOWS);
            estimate += (perSecond(cost, 1) - estimate) / estimatedWindows;
        }
    }

    boolean isWorthKeeping() {
        return quietWindows < KEPT_WINDOWS;
    }

    boolean isNew() {
        return windows < SUSTAINED_WINDOWS;
    }

    /** The cost a second. It follows a change within two seconds, and otherwise smooths over many more. */
    long current() {
        return comesInBursts() ? average() : (long) estimate;
    }

    private boolean comesInBursts() {
        int bursts = 0;
        for (int age = 1; age < KEPT_WINDOWS; age++) {
            bursts += cost(age) == 0 && isNotable(cost(age - 1)) ? 1 : 0;
        }
        return bursts >= BURSTS;
    }

    /** Over the last two seconds. The first window is left out, since the writes began somewhere within it. */
    private long recent() {
        int count = Math.clamp(windows - 1, 1, RECENT_WINDOWS);
        long total = 0;
        for (int age = 0; age < count; age++) {
            total += cost(age);
        }
        return perSecond(total, count);
    }

    /** Over all the windows kept, so that a producer which pauses between large batches doesn't look idle. */
    long average() {
        return perSecond(sum, KEPT_WINDOWS);
    }

    /** Whether the writes keep up this cost a second, steadily or in repeated bursts. No single burst is enough. */
    boolean sustains(long costPerSecond) {
        boolean steady = true;
        for (int age = 0; age < SUSTAINED_WINDOWS; age++) {
            steady &= perSecond(cost(age), 1) >= costPerSecond;
        }
        return steady || (average() >= costPerSecond && averageWithoutPeaks() >= costPerSecond);
    }

    private long averageWithoutPeaks() {
        return perSecond(
                Arrays.stream(costs)
                        .sorted()
                        .limit(KEPT_WINDOWS - (SUSTAINED_WINDOWS - 1))
                        .sum(),
                KEPT_WINDOWS);
    }

    private long cost(int age) {
        return costs[Math.floorMod(windows - 1 - age, KEPT_WINDOWS)];
    }

    static long perSecond(long cost, int windows) {
        return cost * Ticks.PER_SECOND / ((long) windows * WINDOW_TICKS);
    }
}

package quire.broker.read;

import java.util.Arrays;
import quire.model.Ticks;

/**
 * Decides how much of the time the reader threads may work. They share the disk, the CPU and the links with producers,
 * and which of those runs out first depends on the machine. So it watches the result: their share grows while each
 * tick's slowest acknowledgement is like those of calm ticks, in which they rested, and shrinks when it isn't.
 */
final class BacklogPace {
    private static final long TICK_NANOS = Ticks.MILLIS * 1_000_000L;

    // Shares are in threads.
    private static final double LEAST_SHARE = 1.0 / 16;
    private static final double FIRST_SHARE = 1.0 / 8;
    private static final double MOST_SHARE = 4;
    private static final double CUT = 0.7;
    private static final double GROWTH = 1.1;
    private static final double GROWTH_WITHOUT_PRODUCERS = 2;

    /** Time that is saved up is spent in one burst, which producers would feel. */
    private static final long MOST_SAVED_NANOS = 2_000_000;

    private static final long MOST_OWED_NANOS = TICK_NANOS;
    private static final long UNNOTICED_NANOS = 1_000_000;
    private static final int CALM_TICKS_KEPT = 50;
    private static final int TICKS_PER_REST = 8;

    /** A ring of the slowest acknowledgement of each of the latest calm ticks. */
    private final long[] calmNanos = new long[CALM_TICKS_KEPT];

    private long calmTicks;
    private long ticksAtLeastShare;
    private double share = FIRST_SHARE;
    private long savedNanos;
    private long savedAtNanos;
    private long usedNanos;
    private int running;

    BacklogPace(long nowNanos) {
        savedAtNanos = nowNanos;
    }

    boolean mayStart(long nowNanos) {
        save(nowNanos);
        return running < share && savedNanos >= 0 && !isResting();
    }

    private void save(long nowNanos) {
        savedNanos += (long) (share * (nowNanos - savedAtNanos));
        savedAtNanos = nowNanos;
        if (running == 0) {
            savedNanos = Math.min(savedNanos, MOST_SAVED_NANOS);
        }
    }

    /** If the least share is still too much, perhaps what is calm has changed. Only a rest can tell. */
    private boolean isResting() {
        return ticksAtLeastShare % TICKS_PER_REST == TICKS_PER_REST - 1;
    }

    void started() {
        running++;
    }

    void finished(long tookNanos, long nowNanos) {
        save(nowNanos);
        running--;
        usedNanos += tookNanos;
        savedNanos = Math.clamp(savedNanos - tookNanos, -MOST_OWED_NANOS, TICK_NANOS);
    }

    /**
     * @param slowestAckNanos since the last tick, or -1 if nothing was acknowledged
     * @param areReadsWaiting whether a larger share would be used
     */
    void tick(long slowestAckNanos, boolean areReadsWaiting) {
        boolean wasCalm = running == 0 && usedNanos < UNNOTICED_NANOS;
        if (wasCalm && slowestAckNanos >= 0) {
            calmNanos[(int) (calmTicks++ % CALM_TICKS_KEPT)] = slowestAckNanos;
        }
        if (!wasCalm && slowestAckNanos > tolerableNanos()) {
            share = Math.max(share * CUT, LEAST_SHARE);
        } else if (areReadsWaiting) {
            share = Math.min(share * growth(slowestAckNanos, wasCalm), MOST_SHARE);
        } else {
            // So that the next crowd of readers starts slowly.
            share += (FIRST_SHARE - share) / 8;
        }
        ticksAtLeastShare = share < FIRST_SHARE && areReadsWaiting ? ticksAtLeastShare + 1 : 0;
        usedNanos = 0;
    }

    /** A calm tick says nothing of whether producers would feel more reading. */
    private static double growth(long slowestAckNanos, boolean wasCalm) {
        if (slowestAckNanos < 0) {
            return GROWTH_WITHOUT_PRODUCERS;
        }
        return wasCalm ? 1 : GROWTH;
    }

    /** A little more than most calm ticks stay within. The rest are the machine's own hiccups. */
    private long tolerableNanos() {
        long[] sorted = Arrays.copyOf(calmNanos, (int) Math.clamp(calmTicks, 1, CALM_TICKS_KEPT));
        Arrays.sort(sorted);
        return sorted[sorted.length * 4 / 5] * 9 / 8 + UNNOTICED_NANOS;
    }
}

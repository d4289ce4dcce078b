package quire.broker;

import quire.model.Ticks;

/**
 * Decides how long the reader threads may work in each tick. They share the disk, the CPU and the links with producers,
 * and which of those runs out first depends on the machine. So it watches the result: their time grows while
 * acknowledgements are about as quick as they are without backlog reads, and halves when they aren't.
 */
final class BacklogPace {
    private static final long TICK_NANOS = Ticks.MILLIS * 1_000_000L;
    private static final long LEAST_NANOS = TICK_NANOS / 8;
    private static final long MOST_NANOS = 4 * TICK_NANOS;
    private static final long UNNOTICED_MICROS = 500;

    /** What a node has acknowledged since it started, and how long that took in all. */
    record Acknowledged(long batches, long bytes, long micros) {}

    private Acknowledged before = new Acknowledged(0, 0, 0);
    private long allowedNanos = MOST_NANOS;
    private long usedNanos;
    private long owedBytes;
    private long calmMicros;
    private int running;

    boolean mayStart() {
        return running * TICK_NANOS < allowedNanos && (usedNanos < allowedNanos || owedBytes > 0);
    }

    void started(int bytes) {
        running++;
        owedBytes -= bytes;
    }

    void finished(long nanos) {
        running--;
        usedNanos += nanos;
    }

    void tick(Acknowledged now) {
        long batches = now.batches - before.batches;
        if (batches == 0) {
            allowedNanos = usedNanos == 0 ? allowedNanos : Math.min(2 * allowedNanos, MOST_NANOS);
        } else {
            adjust((now.micros - before.micros) / batches);
        }
        // However the producers fare, a consumer that has fallen behind them must be able to gain on them.
        owedBytes = Math.min(owedBytes, 0) / 2 + (now.bytes - before.bytes) * 3 / 2;
        usedNanos = 0;
        before = now;
    }

    private void adjust(long ackMicros) {
        if (calmMicros == 0) {
            calmMicros = ackMicros;
        } else if (usedNanos < LEAST_NANOS || allowedNanos == LEAST_NANOS) {
            calmMicros += (ackMicros - calmMicros) / 32;
        }
        if (ackMicros > calmMicros * 5 / 4 + UNNOTICED_MICROS || usedNanos < allowedNanos / 4) {
            // Also when it goes unused, so that the next crowd of readers starts slowly.
            allowedNanos = Math.max(allowedNanos / 2, LEAST_NANOS);
        } else {
            allowedNanos = Math.min(allowedNanos + allowedNanos / 8, MOST_NANOS);
        }
    }
}

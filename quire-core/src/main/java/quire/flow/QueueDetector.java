package quire.flow;

import java.util.Optional;

/**
 * Tells a queue on a link from a wait for CPU, or a stall. Those make probes late too, but each less than the one before. So a queue is a
 * run of late probes in which none is quicker than the last, and the more often probes are, the later they must be.
 */
final class QueueDetector {
    /** A shorter queue isn't worth any throughput. */
    static final long LEAST_TOLERATED_NANOS = 2_000_000;

    /** Where every probe is quicker than the one before. It falls with the square of the part that are. */
    private static final long TOLERATED_IN_NOISE_NANOS = 600_000_000;

    private static final int PROBES_REMEMBERED = 128;
    private static final int STANDING_PROBES = 4;

    // By what part of the time that passes a queue changes, if it is going by itself or being overfed.
    private static final double DRAINING_SLOPE = -0.1;
    private static final double OVERFED_SLOPE = 0.25;

    /** @param bytesBefore all that had been sent ahead of it */
    record Sample(long sentNanos, long queueNanos, long bytesBefore) {}

    /**
     * @param nanos what it has come to by now
     * @param carriedPerSecond how fast bytes came out of it. The link was busy throughout, so that is all it carries
     * @param isOurs false if it has outlasted a pause, and hardly grows
     */
    record Queue(long nanos, double carriedPerSecond, boolean isOurs) {}

    private double fallingPart;
    private Sample last;
    private Sample firstLate;
    private int lateProbes;
    private boolean wasEmptySincePause = true;

    QueueDetector(long nowNanos) {
        this.last = new Sample(nowNanos - Pacer.STEP_NANOS, 0, 0);
        this.firstLate = last;
    }

    void observe(Sample sample, long toleratedNanos) {
        long gapNanos = sample.sentNanos() - last.sentNanos();
        // It was sent in one round with the last, or before a pause could have had its effect.
        if (gapNanos < Pacer.STEP_NANOS) {
            return;
        }
        long changeNanos = sample.queueNanos() - last.queueNanos();
        fallingPart += ((changeNanos < -0.75 * LEAST_TOLERATED_NANOS ? 1 : 0) - fallingPart) / PROBES_REMEMBERED;
        if (sample.queueNanos() <= Math.max(toleratedNanos, fallingPart * fallingPart * TOLERATED_IN_NOISE_NANOS)) {
            lateProbes = 0;
            wasEmptySincePause = true;
        } else if (lateProbes++ == 0 || changeNanos < DRAINING_SLOPE * gapNanos) {
            lateProbes = 1;
            firstLate = sample;
        }
        last = sample;
    }

    Optional<Queue> standingQueue(long nowNanos) {
        if (lateProbes < STANDING_PROBES) {
            return Optional.empty();
        }
        long sendingNanos = last.sentNanos() - firstLate.sentNanos();
        long grownNanos = last.queueNanos() - firstLate.queueNanos();
        double slope = (double) grownNanos / sendingNanos;
        return Optional.of(new Queue(
                last.queueNanos() + (long) (Math.max(0, slope) * (nowNanos - last.sentNanos())),
                (last.bytesBefore() - firstLate.bytesBefore()) * 1e9 / (sendingNanos + grownNanos),
                wasEmptySincePause || slope > OVERFED_SLOPE));
    }

    /** The sender pauses until then, so earlier probes are out of date. */
    void pauseUntil(long nanos) {
        last = new Sample(nanos, 0, 0);
        lateProbes = 0;
        wasEmptySincePause = false;
    }

    void ignoreUntil(long nanos) {
        pauseUntil(nanos);
        wasEmptySincePause = true;
    }

    boolean isClear(long nowNanos) {
        return lateProbes == 0 && (wasEmptySincePause || nowNanos - last.sentNanos() >= 0);
    }
}

package quire.flow;

/**
 * Seeks the rate of one bottleneck from below. It creeps up while it holds bytes back. When a queue stands, it pauses for as long as that
 * takes to drain, and goes on a little slower than the link carried.
 *
 * <p>A link that fills at ever different rates is unsteady. Its queues must be longer to count, and each cut is soon made up. See
 * journal/decisions/a-simpler-pacer.md.
 */
final class PacingRate {
    private static final double FIRST_RATE = 25e6;
    private static final double LEAST_RATE = 500e3;
    private static final double MOST_RATE = 1e10;

    /** A steady link fills within this part of the rate at which it did before. */
    private static final double SAME_RATE = 0.15;

    private static final double CUT = 0.94;

    /** The queue that is tolerated on an unsteady link still leaves quiet writes on time. */
    private static final long MOST_TOLERATED_NANOS = 10 * QueueDetector.LEAST_TOLERATED_NANOS;

    private static final long LONGEST_PAUSE_NANOS = 250_000_000;

    /** A long queue that outlasts them is somebody else's. TCP then sets the rate for a while, and shares the path with that traffic. */
    private static final int MOST_VAIN_PAUSES = 8;

    private static final long GIVING_UP_NANOS = 3_000_000_000L;

    /** Growth a second. It is slow for a while after a cut, so that little has queued when the limit shows again. */
    private static final double SLOW_GROWTH = 0.2;

    private static final double FAST_GROWTH = 10;
    private static final double SLOW_SECONDS = 0.5;

    private final QueueDetector detector;
    private final SendHistory history = new SendHistory();
    private double bytesPerSecond = FIRST_RATE;
    private double creditBytes = Double.MAX_VALUE;
    private long toleratedNanos = QueueDetector.LEAST_TOLERATED_NANOS;
    private boolean isHoldingBack;
    private long updatedNanos;
    private int vainPauses;

    /** What the link carried when it last filled. */
    private double limitPerSecond;

    /** The most that it has carried since it was steady, up to twice the last. */
    private double peakPerSecond;

    /** Only the time in which the rate was put to the test. */
    private double secondsSinceCut = Double.POSITIVE_INFINITY;

    PacingRate(long nowNanos) {
        this.detector = new QueueDetector(nowNanos);
        this.updatedNanos = nowNanos;
    }

    /** A probe that was sent then met so long a queue. */
    void observe(long sentNanos, long queueNanos) {
        // Below the limit a short queue is noise. If it is real, it will grow.
        long leastNanos = bytesPerSecond < 0.98 * limitPerSecond ? 3 * QueueDetector.LEAST_TOLERATED_NANOS : 0;
        detector.observe(
                new QueueDetector.Sample(sentNanos, queueNanos, history.bytesBefore(sentNanos)),
                Math.max(toleratedNanos, leastNanos));
    }

    /** Brings it up to date, and returns how many bytes may go now. */
    long refill(long nowNanos) {
        long elapsedNanos = nowNanos - updatedNanos;
        updatedNanos = nowNanos;
        // A step that came late makes up for it. One that came very late has shown nothing about the path.
        long testedNanos = isHoldingBack ? Math.min(elapsedNanos, MOST_TOLERATED_NANOS) : 0;
        if (detector.isClear(nowNanos)) {
            speedUp(testedNanos / 1e9);
        }
        creditBytes =
                Math.min(creditBytes + bytesIn(elapsedNanos), bytesIn(Math.max(2 * Pacer.STEP_NANOS, testedNanos)));
        detector.standingQueue(nowNanos).ifPresent(queue -> drain(queue, nowNanos));
        return Math.max(0, (long) creditBytes);
    }

    /** @param wantedMore whether more would have gone but for this rate */
    void spend(long bytes, boolean wantedMore) {
        creditBytes -= bytes;
        history.add(updatedNanos, bytes);
        isHoldingBack = wantedMore;
    }

    /** Whether a decision is near, for which it needs frequent probes. */
    boolean isAlert(long nowNanos) {
        return isHoldingBack || !detector.isClear(nowNanos);
    }

    private double bytesIn(long nanos) {
        return bytesPerSecond * nanos / 1e9;
    }

    private void speedUp(double seconds) {
        secondsSinceCut += seconds;
        double growth = bytesPerSecond < (1 - SAME_RATE) * peakPerSecond
                ? FAST_GROWTH
                : Math.min(FAST_GROWTH, SLOW_GROWTH * (1 + Math.pow(secondsSinceCut / SLOW_SECONDS, 4)));
        bytesPerSecond = Math.min(MOST_RATE, bytesPerSecond * (1 + growth * seconds));
    }

    private void drain(QueueDetector.Queue queue, long nowNanos) {
        if (queue.isOurs() && queue.carriedPerSecond() >= LEAST_RATE) {
            slowDown(queue);
        } else if (++vainPauses < MOST_VAIN_PAUSES) {
            tolerateMore();
        } else {
            vainPauses = 0;
            secondsSinceCut = Double.POSITIVE_INFINITY;
            detector.ignoreUntil(nowNanos + GIVING_UP_NANOS);
            return;
        }
        long pauseNanos = Math.min(queue.nanos(), LONGEST_PAUSE_NANOS);
        creditBytes = -bytesIn(pauseNanos);
        detector.pauseUntil(nowNanos + pauseNanos);
    }

    private void slowDown(QueueDetector.Queue queue) {
        // A short queue can't have come from going far too fast, whatever a few probes say.
        double length = queue.nanos() / (2.0 * MOST_TOLERATED_NANOS);
        double carried =
                Math.clamp(queue.carriedPerSecond(), bytesPerSecond / (1 + length + length * length), bytesPerSecond);
        if (Math.abs(carried - limitPerSecond) < SAME_RATE * limitPerSecond) {
            // It follows slowly, or one small cut after another would pass for the same rate.
            limitPerSecond += (carried - limitPerSecond) / 4;
            peakPerSecond /= 2;
            toleratedNanos = Math.max(toleratedNanos / 2, QueueDetector.LEAST_TOLERATED_NANOS);
        } else {
            limitPerSecond = carried;
            tolerateMore();
        }
        peakPerSecond = Math.clamp(peakPerSecond, carried, 2 * carried);
        bytesPerSecond = Math.max(LEAST_RATE, CUT * carried);
        secondsSinceCut = 0;
        vainPauses = Math.max(0, vainPauses - 1);
    }

    private void tolerateMore() {
        toleratedNanos = Math.min(toleratedNanos * 2, MOST_TOLERATED_NANOS);
    }
}

package quire.peer.shaping;

/**
 * Seeks the rate of one bottleneck from below. It creeps up while it holds bytes back. When a queue stands, it pauses for
 * as long as that takes to drain, and goes on a little slower.
 */
final class PacingRate {
    private static final double SECOND = 1e9;

    /** What may go at once is two steps' worth, which makes up for a late timer. A busy engine's steps are longer. */
    private static final double SHORTEST_STEP_SECONDS = 0.001;

    private static final double LONGEST_STEP_SECONDS = 0.02;
    private static final int STEPS_REMEMBERED = 16;

    private static final double FIRST_RATE = 25e6;
    private static final double LEAST_RATE = 500e3;
    private static final double MOST_RATE = 1e10;
    private static final double CUT = 0.94;
    private static final double STEEPEST_CUT = 0.5;
    private static final double EMPHATIC_QUEUE_NANOS = 15e6;
    private static final double TRICKLE = 0.25;
    private static final long SHORT_QUEUE_NANOS = 6_000_000;
    private static final double EASY_PART = 0.9;

    /** More than {@link #CUT}, or one cut after another would pass for the same rate. */
    private static final double SAME_RATE = 0.95;

    /** A steady bottleneck shows within this factor of where it did before. */
    private static final double STEADY_RATE = 1.15;

    private static final int MOST_FRUITLESS_CUTS = 8;
    private static final long GIVING_UP_NANOS = 3_000_000_000L;

    /** Growth a second. It is slow for a while after a cut, so that little has queued when the limit shows again. */
    private static final double SLOW_GROWTH = 0.2;

    private static final double FAST_GROWTH = 10;
    private static final double SLOW_SECONDS = 0.6;
    private static final double SECONDS_TO_DOUBLE_GROWTH = 0.15;
    private static final long LONGEST_PAUSE_NANOS = 250_000_000;
    private static final double UNTESTED_WEIGHT = 0.1;
    private static final double LONG_AGO_SECONDS = 10;

    private final QueueDetector queue;
    private final SendHistory history = new SendHistory();
    private double bytesPerSecond = FIRST_RATE;
    private double credit = 2 * FIRST_RATE * SHORTEST_STEP_SECONDS;
    private double stepSeconds = SHORTEST_STEP_SECONDS;
    private boolean isHoldingBack;
    private long updatedNanos;
    private int fruitlessCuts;
    private double rateBeforeCuts;
    private double carriedPerSecond;
    private double provenPerSecond;

    /** Mostly counts the time in which the rate was put to the test. */
    private double secondsSinceCut = LONG_AGO_SECONDS;

    PacingRate(long nowNanos) {
        this.queue = new QueueDetector(nowNanos);
        this.updatedNanos = nowNanos;
    }

    /** A probe that was sent then met so long a queue, which may be explained by another bottleneck. */
    void observe(long sentNanos, long queueNanos, boolean isExplained) {
        queue.observe(new QueueDetector.Sample(sentNanos, queueNanos, history.bytesBefore(sentNanos)), isExplained);
    }

    /** Brings it up to date, and returns how many bytes may go now. */
    long refill(long nowNanos) {
        double seconds = (nowNanos - updatedNanos) / SECOND;
        updatedNanos = nowNanos;
        // A step that came very late has shown nothing about the path.
        double testedSeconds = Math.clamp(seconds, 0, LONGEST_STEP_SECONDS);
        if (isHoldingBack) {
            stepSeconds += (Math.max(SHORTEST_STEP_SECONDS, testedSeconds) - stepSeconds) / STEPS_REMEMBERED;
        } else {
            secondsSinceCut += seconds * UNTESTED_WEIGHT;
        }
        if (queue.hasFoundQueue()) {
            onQueue(nowNanos);
        } else if (isHoldingBack && queue.isClear()) {
            speedUp(testedSeconds);
        }
        credit = Math.min(credit + bytesPerSecond * seconds, 2 * bytesPerSecond * stepSeconds);
        return Math.max(0, (long) credit);
    }

    /** @param wantedMore whether more would have gone but for this rate */
    void spend(long bytes, boolean wantedMore) {
        credit -= bytes;
        history.add(updatedNanos, bytes);
        isHoldingBack = wantedMore;
    }

    private void speedUp(double seconds) {
        secondsSinceCut += seconds;
        double overdueSeconds = Math.max(0, secondsSinceCut - SLOW_SECONDS);
        double growth = Math.min(FAST_GROWTH, SLOW_GROWTH * Math.pow(2, overdueSeconds / SECONDS_TO_DOUBLE_GROWTH));
        bytesPerSecond = Math.min(MOST_RATE, bytesPerSecond * (1 + growth * seconds));
    }

    private void onQueue(long nowNanos) {
        long queueNanos = queue.queueNanos(nowNanos);
        if (seemsNoise(queueNanos) || queue.isDraining()) {
            queue.ignoreUntil(nowNanos);
        } else {
            slowDown(queueNanos, nowNanos);
        }
    }

    /** A short queue at a rate that the link has been carrying with ease. If it is real, it will grow and be back. */
    private boolean seemsNoise(long queueNanos) {
        return (queueNanos < SHORT_QUEUE_NANOS && bytesPerSecond < EASY_PART * provenPerSecond)
                || (queueNanos < EMPHATIC_QUEUE_NANOS && queue.carriedPerSecond() < TRICKLE * bytesPerSecond);
    }

    private void slowDown(long queueNanos, long nowNanos) {
        // A short queue can't have come from going far too fast, whatever a few probes say.
        double steepestCut = Math.max(STEEPEST_CUT, 1 - queueNanos / EMPHATIC_QUEUE_NANOS / 2);
        double carried = Math.clamp(queue.carriedPerSecond(), bytesPerSecond * steepestCut, bytesPerSecond);
        if (carriedPerSecond > 0) {
            queue.noteBottleneck(Math.max(carried / carriedPerSecond, carriedPerSecond / carried) <= STEADY_RATE);
        }
        // A bottleneck shows at the same rate each time. A queue that isn't ours shows at ever lower ones.
        if (carried < SAME_RATE * carriedPerSecond) {
            fruitlessCuts++;
        } else {
            fruitlessCuts = 0;
            rateBeforeCuts = carried;
        }
        carriedPerSecond = carried;
        provenPerSecond = queueNanos < SHORT_QUEUE_NANOS ? Math.max(carried, provenPerSecond) : carried;
        if (fruitlessCuts == MOST_FRUITLESS_CUTS) {
            giveUp(nowNanos);
            return;
        }
        bytesPerSecond = Math.max(LEAST_RATE, carried * CUT);
        secondsSinceCut = 0;
        long pauseNanos = Math.min(queueNanos, LONGEST_PAUSE_NANOS);
        credit = -bytesPerSecond * pauseNanos / SECOND;
        queue.restartAt(nowNanos + pauseNanos);
    }

    /** Leaves it to TCP for a while, which shares a path with traffic that doesn't give way. */
    private void giveUp(long nowNanos) {
        bytesPerSecond = rateBeforeCuts;
        carriedPerSecond = 0;
        secondsSinceCut = LONG_AGO_SECONDS;
        queue.ignoreUntil(nowNanos + GIVING_UP_NANOS);
    }

    boolean isTooNoisy() {
        return queue.isTooNoisy();
    }

    /** Whether a decision is near, for which it needs frequent probes. */
    boolean isAlert() {
        return isHoldingBack || !queue.isClear();
    }
}

package quire.peer.shaping;

/**
 * Tells a queue from noise. A pause in either process also makes probes late, but each less than the one before, and not
 * all of them for long. So a queue is a run of probes that are all late, or a shorter one in which each is later.
 */
final class QueueDetector {
    /** A shorter queue isn't worth any throughput. */
    static final long TOLERATED_NANOS = 2_000_000;

    /** On a path whose rate keeps changing, short queues come at any rate. One of this length still leaves quiet writes in time. */
    private static final long MOST_TOLERATED_NANOS = 20_000_000;

    /** Of the time that passes. */
    private static final double DRAINING_PART = 0.1;

    private static final long STANDING_NANOS = 8_000_000;
    private static final int STANDING_PROBES = 4;
    private static final long RISE_NANOS = 300_000;
    private static final int RISES = 4;

    /** Probes that left closer together than this were sent as one round, to several nodes. */
    private static final long SAME_ROUND_NANOS = 1_000_000;

    private static final long FALL_NANOS = 1_500_000;
    private static final double DOUBLINGS_IF_ALL_FALL = 12;

    /** With so much noise, quiet writes would gain nothing from a short queue. */
    private static final double HOPELESS_DOUBT = 16;

    private static final int PROBES_REMEMBERED = 128;

    /** @param bytesBefore all that had been sent ahead of it */
    record Sample(long sentNanos, long queueNanos, long bytesBefore) {}

    /** How many probes are much quicker than the one before. A link in use doesn't do that, so it measures the noise. */
    private double fallingPart;

    private long toleratedNanos = TOLERATED_NANOS;
    private Sample last;
    private Sample firstLate;
    private boolean isRestarted = true;
    private int lateProbes;
    private int rises;
    private long leastLateQueueNanos;
    private boolean isWaitingForNews;

    QueueDetector(long nowNanos) {
        this.last = new Sample(nowNanos - SAME_ROUND_NANOS, 0, 0);
        this.firstLate = last;
    }

    /** @param isExplained whether something else is known to have delayed it */
    void observe(Sample sample, boolean isExplained) {
        if (sample.sentNanos() - last.sentNanos() < SAME_ROUND_NANOS) {
            return;
        }
        long changeNanos = isRestarted ? 0 : sample.queueNanos() - last.queueNanos();
        fallingPart += ((changeNanos < -FALL_NANOS ? 1 : 0) - fallingPart) / PROBES_REMEMBERED;
        rises = changeNanos >= RISE_NANOS ? rises + 1 : 0;
        double promptNanos = Math.max(toleratedNanos, TOLERATED_NANOS * Math.sqrt(doubt()));
        if (isExplained || sample.queueNanos() <= promptNanos || isTooNoisy()) {
            lateProbes = 0;
        } else if (lateProbes++ == 0) {
            firstLate = sample;
            leastLateQueueNanos = sample.queueNanos();
        } else {
            leastLateQueueNanos = Math.min(leastLateQueueNanos, sample.queueNanos());
        }
        last = sample;
        isRestarted = false;
        isWaitingForNews = false;
    }

    /** Multiplies the evidence that it asks for. */
    private double doubt() {
        return Math.pow(2, DOUBLINGS_IF_ALL_FALL * fallingPart);
    }

    boolean isTooNoisy() {
        return doubt() > HOPELESS_DOUBT;
    }

    boolean hasFoundQueue() {
        return lateProbes >= STANDING_PROBES
                && (isRising() || last.sentNanos() - firstLate.sentNanos() >= STANDING_NANOS * doubt());
    }

    private boolean isRising() {
        return rises >= RISES + Math.sqrt(doubt()) - 1;
    }

    /** Whether the queue that it has found is going by itself, as one does that a stall has left. */
    boolean isDraining() {
        return slope() < -DRAINING_PART;
    }

    private double slope() {
        return (double) (last.queueNanos() - firstLate.queueNanos()) / (last.sentNanos() - firstLate.sentNanos());
    }

    /** Queues that show at ever different rates must be longer to count, until they come at one rate again. */
    void noteBottleneck(boolean isAsBefore) {
        toleratedNanos =
                Math.clamp(isAsBefore ? toleratedNanos / 2 : toleratedNanos * 2, TOLERATED_NANOS, MOST_TOLERATED_NANOS);
    }

    /** What the queue that it has found has come to by now. */
    long queueNanos(long nowNanos) {
        if (!isRising()) {
            return leastLateQueueNanos;
        }
        return last.queueNanos() + (long) (Math.max(0, slope()) * (nowNanos - last.sentNanos()));
    }

    /** How fast bytes came out of the queue that it has found. The link was busy throughout, so that is all it carries. */
    double carriedPerSecond() {
        long arrivingNanos = last.sentNanos() + last.queueNanos() - firstLate.sentNanos() - firstLate.queueNanos();
        return (last.bytesBefore() - firstLate.bytesBefore()) * 1e9 / Math.max(1, arrivingNanos);
    }

    /** Whether the latest probe that counts was prompt. */
    boolean isClear() {
        return !isWaitingForNews && lateProbes == 0;
    }

    /** Probes that are sent before then can't show what the sender has just done about the queue. */
    void restartAt(long nanos) {
        ignoreUntil(nanos);
        isWaitingForNews = true;
    }

    /** Takes the path to be clear until then. */
    void ignoreUntil(long nanos) {
        last = new Sample(nanos, 0, 0);
        lateProbes = 0;
        rises = 0;
        isRestarted = true;
    }
}

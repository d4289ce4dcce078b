package quire.pacing;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Whether a node's event loops work in rounds, and how long a round is. Rounds pay while each finds several sockets ready.
 *
 * <p>A lone client that waits for each reply can make as many events as a crowd, but only while it is answered at once. So rounds
 * are tried briefly, and if they find little, the next trial is put off for longer each time.
 */
public final class Cadence {
    static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long USUAL_PERIOD_NANOS = 900_000;

    /** For a machine that is short of CPU, where queueing for a core would cost more than the wait does. */
    static final long LONGEST_PERIOD_NANOS = 3_500_000;

    /** Hot journals' entries then gather for this long too. Their tenants' limit is a second, and quiet tenants' is 50 ms. */
    static final long LONGEST_HOT_DELAY_NANOS = 20_000_000;

    /** Parts of its time for which the engine's thread may wait for a core. Between them, rounds grow. */
    private static final double RELAXED_WAITING = 0.1;

    private static final double TIGHT_WAITING = 0.3;

    /** So long that one pause of the collector changes nothing. */
    private static final int REVIEWS_REMEMBERED = 32;

    /** More than one producer, its consumer and two followers can make. */
    private static final int LEAST_EVENTS_PER_ROUND = 4;

    private static final int EVENTS_FOR_A_TRIAL = 6;

    /** Rides out a pause of the other nodes or of the clients. */
    private static final int MOST_THIN_REVIEWS = 4;

    /** Pauses are longer where CPU is short, which is just where ending the rounds would make them worse. */
    private static final int MOST_THIN_REVIEWS_IF_SHORT = 25;

    private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final LongAdder events = new LongAdder();
    private volatile boolean isInRounds;
    private volatile long roundNanos = USUAL_PERIOD_NANOS;
    private volatile long hotDelayNanos;
    private double waitingPart;
    private int thinReviewsLeft;
    private long untilTrialNanos;
    private long delayNanos = FIRST_DELAY_NANOS;

    /** 0 while each event is served at once. */
    long periodNanos() {
        return isInRounds ? roundNanos : 0;
    }

    /** Whether the node is busy. Any thread may ask. */
    public boolean isInRounds() {
        return isInRounds;
    }

    long hotDelayNanos() {
        return isInRounds ? hotDelayNanos : 0;
    }

    /** So many sockets were ready. Any loop may call it. */
    void count(int readySockets) {
        if (readySockets > 0) {
            events.add(readySockets);
        }
    }

    /** For the engine's thread. */
    void review(long elapsedNanos, int rounds) {
        long seen = events.sumThenReset();
        if (!isInRounds) {
            untilTrialNanos -= elapsedNanos;
            isInRounds = untilTrialNanos <= 0 && seen * roundNanos >= EVENTS_FOR_A_TRIAL * elapsedNanos;
        } else if (seen > (long) LEAST_EVENTS_PER_ROUND * rounds) {
            thinReviewsLeft = Math.min(
                    thinReviewsLeft + 1,
                    roundNanos > USUAL_PERIOD_NANOS ? MOST_THIN_REVIEWS_IF_SHORT : MOST_THIN_REVIEWS);
            delayNanos = thinReviewsLeft >= MOST_THIN_REVIEWS ? FIRST_DELAY_NANOS : delayNanos;
        } else if (thinReviewsLeft > 0) {
            thinReviewsLeft--;
        } else {
            isInRounds = false;
            untilTrialNanos = delayNanos;
            delayNanos = Math.min(2 * delayNanos, LONGEST_DELAY_NANOS);
        }
    }

    /**
     * For the engine's thread, at each review. The machine's load wouldn't show that a node is confined to some of its cores.
     *
     * @param part of the time since the last, for which it neither worked nor meant to rest
     */
    void onWaitForCore(double part) {
        waitingPart += (part - waitingPart) / REVIEWS_REMEMBERED;
        double shortage = Math.clamp((waitingPart - RELAXED_WAITING) / (TIGHT_WAITING - RELAXED_WAITING), 0, 1);
        roundNanos = USUAL_PERIOD_NANOS + (long) (shortage * (LONGEST_PERIOD_NANOS - USUAL_PERIOD_NANOS));
        hotDelayNanos = (long) (shortage * LONGEST_HOT_DELAY_NANOS);
    }
}

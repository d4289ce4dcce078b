package quire.broker.catchup;

import java.util.function.BooleanSupplier;
import quire.model.Ticks;

/**
 * One follower's rounds of copying since it was last in sync. Each should be shorter than the one before. If two haven't been,
 * its node hasn't the strength for the journal, and goes on only while the quiet writes that it leads are on time.
 */
public final class CatchUpRounds {
    /** A round that begins sooner than this after another goes on with the same chase. */
    private static final int GAP_TICKS = 2 * Ticks.PER_SECOND;

    private static final int FAILURES_BORNE = 2;

    /** A smaller round starves nobody. */
    private static final int LEAST_FAILED_BYTES = 16 << 20;

    /** After giving way for so long it tries again with all its strength, or it might never rejoin. */
    static final int PATIENCE_TICKS = 30 * Ticks.PER_SECOND;

    private final BooleanSupplier areQuietWritesLate;
    private int ticksSinceRound = GAP_TICKS;
    private long copiedBytes;
    private long lastRoundBytes = Long.MAX_VALUE;
    private int failures;
    private int ticksGivenWay;

    public CatchUpRounds(BooleanSupplier areQuietWritesLate) {
        this.areQuietWritesLate = areQuietWritesLate;
    }

    /** Returns whether the round is the first of a chase. */
    boolean begin() {
        copiedBytes = 0;
        return ticksSinceRound >= GAP_TICKS;
    }

    void onCopied(int bytes) {
        copiedBytes += bytes;
    }

    public void finish() {
        boolean hasFailed = copiedBytes >= LEAST_FAILED_BYTES && copiedBytes > lastRoundBytes / 8 * 7;
        failures = hasFailed ? failures + 1 : 0;
        lastRoundBytes = copiedBytes;
        ticksSinceRound = 0;
    }

    boolean isGivingWay() {
        return failures >= FAILURES_BORNE && areQuietWritesLate.getAsBoolean();
    }

    public void tick(boolean isCopying, boolean isInSync) {
        if (!isCopying && ticksSinceRound < GAP_TICKS) {
            ticksSinceRound++;
        }
        if (isInSync || (isGivingWay() && ++ticksGivenWay == PATIENCE_TICKS)) {
            lastRoundBytes = Long.MAX_VALUE;
            failures = 0;
            ticksGivenWay = 0;
        }
    }
}

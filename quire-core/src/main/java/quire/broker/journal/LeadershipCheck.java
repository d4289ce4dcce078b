package quire.broker.journal;

import java.util.function.BooleanSupplier;
import quire.broker.replica.LeaderLog;
import quire.model.Ticks;

/**
 * Has a leader that is out of touch with the controllers ask its followers, once a second, whether it still leads.
 * Nobody would tell it that it has been deposed, and an idle journal gives it no other reason to notice.
 */
public final class LeadershipCheck {
    private static final int INTERVAL_TICKS = Ticks.PER_SECOND;

    private final LeaderLog log;
    private final BooleanSupplier isOutOfTouch;
    private long round;
    private int ticksSinceAsking = INTERVAL_TICKS;
    private boolean isOverdue;

    public LeadershipCheck(LeaderLog log, BooleanSupplier isOutOfTouch) {
        this.log = log;
        this.isOutOfTouch = isOutOfTouch;
    }

    void tick() {
        if (!isOutOfTouch.getAsBoolean()) {
            round = 0;
            ticksSinceAsking = INTERVAL_TICKS;
        } else if (++ticksSinceAsking >= INTERVAL_TICKS && isAnswered()) {
            round = log.leader().requestConfirmation();
            ticksSinceAsking = 0;
            isOverdue = false;
        }
        // Followers that have long left a write unanswered needn't be waited for again.
        isOverdue |= ticksSinceAsking > LeaderLog.STUCK_TICKS || log.isCutOff();
    }

    /** It lasts until the followers answer, or a controller is heard again. */
    boolean hasFailed() {
        return isOverdue && !isAnswered();
    }

    private boolean isAnswered() {
        return log.leader().confirmedRound() >= round;
    }
}

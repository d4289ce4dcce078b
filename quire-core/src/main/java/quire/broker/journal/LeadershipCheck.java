package quire.broker.journal;

import java.util.function.BooleanSupplier;
import quire.broker.replica.LeaderLog;
import quire.model.Ticks;
import quire.replication.JournalLeader;

/**
 * Has a leader that is out of touch with the controllers ask its followers, once a second, whether it still leads.
 * Nobody would tell it that it has been deposed, and an idle journal gives it no other reason to notice.
 */
public final class LeadershipCheck {
    private static final int INTERVAL_TICKS = Ticks.PER_SECOND;

    private final JournalLeader leader;
    private final BooleanSupplier isOutOfTouch;
    private long round;
    private int ticksSinceAsking = INTERVAL_TICKS;

    public LeadershipCheck(JournalLeader leader, BooleanSupplier isOutOfTouch) {
        this.leader = leader;
        this.isOutOfTouch = isOutOfTouch;
    }

    void tick() {
        if (!isOutOfTouch.getAsBoolean()) {
            round = 0;
            ticksSinceAsking = INTERVAL_TICKS;
        } else if (++ticksSinceAsking >= INTERVAL_TICKS && leader.confirmedRound() >= round) {
            round = leader.requestConfirmation();
            ticksSinceAsking = 0;
        }
    }

    /** It lasts until the followers answer, or a controller is heard again. */
    boolean hasFailed() {
        return leader.confirmedRound() < round && ticksSinceAsking > LeaderLog.STUCK_TICKS;
    }
}

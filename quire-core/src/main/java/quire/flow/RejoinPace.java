package quire.flow;

import quire.model.Ticks;

/**
 * Decides when a leader's journals slow down for a follower that is outside their in-sync sets. On a full link it would
 * otherwise get entries no faster than new ones commit, and stay behind for as long as producers go on.
 *
 * <p>All journals with that follower share one, or one journal would use up the room that another leaves.
 */
public final class RejoinPace {
    private static final int TURN_TICKS = 3 * Ticks.PER_SECOND;

    /** A follower that is given room, and still gets so much less than the journals carried, has a narrow link of its own. */
    private static final int HOPELESS_RATIO = 4;

    private static final int MOST_SKIPPED_TURNS = 20;

    private int turnTicks;
    private int turnsUntilNextTry;
    private boolean isPacing;
    private boolean isSaturated;

    /** None after the first turn in vain, since the follower may only have joined most of the journals meanwhile. */
    private int turnsToSkip;

    // In this turn.
    private long appendedBytes;
    private long flushedBytes;
    private int saturatedTicks;

    /** What the journals appended in the turn before the pacing. */
    private long unpacedBytes;

    void onAppended(int bytes) {
        appendedBytes += bytes;
    }

    void onFlushed(int bytes) {
        flushedBytes += bytes;
    }

    /** In this tick, a journal can't keep up with its producers even without the follower. Otherwise they aren't slowed. */
    void noteSaturated() {
        isSaturated = true;
    }

    public void tick(boolean isLinkFull) {
        saturatedTicks += isSaturated ? 1 : 0;
        isSaturated = false;
        if (!isLinkFull) {
            isPacing = false;
            beginTurn();
        } else if (++turnTicks == TURN_TICKS) {
            judgeTurn();
            beginTurn();
        }
    }

    private void judgeTurn() {
        if (turnsUntilNextTry > 0) {
            turnsUntilNextTry--;
        } else if (!isPacing) {
            isPacing = appendedBytes > 0 && flushedBytes > 0 && saturatedTicks >= TURN_TICKS / 3;
            unpacedBytes = appendedBytes;
        } else if (HOPELESS_RATIO * flushedBytes < unpacedBytes) {
            isPacing = false;
            turnsUntilNextTry = turnsToSkip;
            turnsToSkip = Math.min(4 * turnsToSkip + 1, MOST_SKIPPED_TURNS);
        } else {
            turnsToSkip = 0;
        }
    }

    private void beginTurn() {
        turnTicks = 0;
        saturatedTicks = 0;
        appendedBytes = 0;
        flushedBytes = 0;
    }

    boolean isPacing() {
        return isPacing;
    }
}

package quire.broker.catchup;

import quire.model.Ticks;

/**
 * Times the questions of a follower that is left out for its full disk, or waits for its turn to catch up. It is sent
 * no entries, and so none of the trims that would make room, so it asks for the leader's state instead. A state with
 * many producers is megabytes that the leader's engine must encode, and a disk may stay full for days, so the larger the
 * answer, the later the next question.
 */
public final class TrimPollTimer {
    private static final int BYTES_PER_TICK = (16 << 10) / Ticks.PER_SECOND;
    private static final int SHORTEST_GAP_TICKS = 2 * Ticks.PER_SECOND;
    private static final int LONGEST_GAP_TICKS = 60 * Ticks.PER_SECOND;
    private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

    private int gapTicks = SHORTEST_GAP_TICKS;
    private long searchTicks;
    private long askedAtTick;

    /** Returns whether to ask now. */
    public boolean tick(boolean missesTrims) {
        if (!missesTrims) {
            searchTicks = 0;
            askedAtTick = Ticks.PER_SECOND - gapTicks;
            return false;
        }
        if (++searchTicks - askedAtTick < gapTicks) {
            return false;
        }
        askedAtTick = searchTicks;
        return true;
    }

    public void answered(int stateBytes) {
        gapTicks = Math.clamp(stateBytes / BYTES_PER_TICK, SHORTEST_GAP_TICKS, LONGEST_GAP_TICKS);
    }

    /** Whether the follower has been left out for so long that waiting is unlikely to free its disk. */
    public boolean hasLasted() {
        return searchTicks > PATIENCE_TICKS;
    }
}

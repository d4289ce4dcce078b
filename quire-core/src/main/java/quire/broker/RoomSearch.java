package quire.broker;

import quire.model.Ticks;

/**
 * Times the questions of a follower that is left out for its full disk. It is sent no entries, and so none of the trims
 * that would make room, so it asks for the leader's state instead. A state with many producers is megabytes that the
 * leader's engine must encode, and a disk may stay full for days, so the larger the answer, the later the next question.
 */
final class RoomSearch {
    private static final int BYTES_PER_TICK = (16 << 10) / Ticks.PER_SECOND;
    private static final int SHORTEST_GAP_TICKS = 2 * Ticks.PER_SECOND;
    private static final int LONGEST_GAP_TICKS = 60 * Ticks.PER_SECOND;
    private static final int PATIENCE_TICKS = 10 * Ticks.PER_SECOND;

    private int gapTicks = SHORTEST_GAP_TICKS;
    private long fullTicks;
    private long askedAtTick;

    /** Returns whether to ask now. */
    boolean tick(boolean leftOutFull) {
        if (!leftOutFull) {
            fullTicks = 0;
            askedAtTick = Ticks.PER_SECOND - gapTicks;
            return false;
        }
        if (++fullTicks - askedAtTick < gapTicks) {
            return false;
        }
        askedAtTick = fullTicks;
        return true;
    }

    void answered(int stateBytes) {
        gapTicks = Math.clamp(stateBytes / BYTES_PER_TICK, SHORTEST_GAP_TICKS, LONGEST_GAP_TICKS);
    }

    /** Whether the follower has been left out for so long that waiting is unlikely to free its disk. */
    boolean hasLasted() {
        return fullTicks > PATIENCE_TICKS;
    }
}

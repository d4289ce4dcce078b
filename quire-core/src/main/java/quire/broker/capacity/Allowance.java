package quire.broker.capacity;

import quire.model.Ticks;

/**
 * What one node may let in of one tenant's bytes before it counts again. A count sees only what is committed, so each node
 * <em>declares</em> to the others' counts what it has uncommitted, may still let in, or is counting for. Of any two nodes that
 * count at once, the later then sees the other's claim.
 *
 * <p>It declares only what exceeds its <em>slice</em>, which it may keep for as long as it likes. All the slices together are the most by which a
 * tenant can exceed its limit.
 *
 * <p>Claims that don't all fit defeat each other. The nodes then take <em>turns</em>, by size and then by id: one whose batch would fit after
 * those before it keeps its claim, and the rest count without one until theirs would too.
 */
final class Allowance {
    /** What exceeds the slice then lapses, since it may be keeping other nodes from the last of the room. */
    static final int LIFE_TICKS = Ticks.PER_SECOND;

    private long slice;
    private long left;
    private long claimed;
    private long uncommitted;
    private long grantedTick;
    private long claimLapsesTick;
    private long roomInTurn = Long.MAX_VALUE;

    /** For a new limit, of which no count has yet shown that it leaves any room. One that is under way claimed by the old limit. */
    void revoke() {
        slice = 0;
        left = 0;
        claimed = 0;
        roomInTurn = Long.MAX_VALUE;
    }

    void setSlice(long newSlice) {
        slice = newSlice;
    }

    long slice() {
        return slice;
    }

    long left(long tick) {
        return tick - grantedTick > LIFE_TICKS ? Math.min(left, slice) : left;
    }

    long uncommitted() {
        return uncommitted;
    }

    long declared(long tick) {
        return Math.max(0, uncommitted + left(tick) + (tick > claimLapsesTick ? 0 : claimed) - slice);
    }

    void spend(int bytes, long tick) {
        left = Math.max(0, left(tick) - bytes);
        uncommitted += bytes;
    }

    void onAnswered(int bytes) {
        uncommitted -= bytes;
    }

    /** Before a count begins. */
    void claimUpTo(long bytes, int needed, long tick) {
        boolean isInTurn = needed <= roomInTurn || tick - grantedTick > LIFE_TICKS;
        claimed = Math.max(0, (isInTurn ? bytes : slice) - left(tick));
        claimLapsesTick = Long.MAX_VALUE;
    }

    /**
     * Unless a batch of the needed size may now be let in, it keeps only its slice, or each of several nodes
     * could sit on a part of the room for the last batch.
     *
     * @param room what the limit leaves, after all that was counted and declared, and all that this node has let in besides
     * @param declaredLater the part of what was declared that is of nodes whose turn comes after this one's
     */
    void settleClaim(long room, long declaredLater, int needed, long tick) {
        left = left(tick);
        left += Math.clamp(room + slice - left, 0, claimed);
        left = left < needed ? Math.min(left, slice) : left;
        roomInTurn = room + declaredLater + slice;
        // With the slice, it declares just its batch's size, so that all nodes agree on the turns.
        claimed = left < needed && needed <= roomInTurn ? slice + needed - left : 0;
        claimLapsesTick = tick + LIFE_TICKS;
        grantedTick = tick;
    }
}

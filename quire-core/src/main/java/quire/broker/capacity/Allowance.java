package quire.broker.capacity;

import quire.model.Ticks;

/**
 * What one node may let in of one tenant's bytes before it counts again. A count sees only what is committed, so each node
 * <em>declares</em> to the others' counts what it has uncommitted, may still let in, or is counting for. Of any two nodes that
 * count at once, the later then sees the other's claim.
 *
 * <p>It declares only what exceeds its <em>slice</em>, which it may keep for as long as it likes. All the slices together are the most by which a
 * tenant can exceed its limit.
 */
final class Allowance {
    /** What exceeds the slice then lapses, since it may be keeping other nodes from the last of the room. */
    static final int LIFE_TICKS = Ticks.PER_SECOND;

    private long slice;
    private long left;
    private long claimed;
    private long uncommitted;
    private long grantedTick;

    /** For a new limit, of which no count has yet shown that it leaves any room. */
    void revoke() {
        left = 0;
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
        return Math.max(0, uncommitted + left(tick) + claimed - slice);
    }

    void spend(int bytes, long tick) {
        left = Math.max(0, left(tick) - bytes);
        uncommitted += bytes;
    }

    void onAnswered(int bytes) {
        uncommitted -= bytes;
    }

    /** Before a count begins. */
    void claimUpTo(long bytes, long tick) {
        claimed = Math.max(0, bytes - left(tick));
    }

    /**
     * Returns whether a batch of the needed size may now be let in. If not, it keeps only its slice, or each of several nodes
     * could sit on a part of the room for the last batch.
     *
     * @param room what the limit leaves, after all that was counted and declared, and all that this node has let in besides
     */
    boolean settleClaim(long room, int needed, long tick) {
        left = left(tick);
        left += Math.clamp(room + slice - left, 0, claimed);
        left = left < needed ? Math.min(left, slice) : left;
        claimed = 0;
        grantedTick = tick;
        return left >= needed;
    }
}

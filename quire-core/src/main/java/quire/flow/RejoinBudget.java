package quire.flow;

import quire.model.Ticks;

/** What one journal may append while a {@link RejoinPace} makes room for its follower: half of what that follower flushes. */
public final class RejoinBudget {
    /** So much may be appended in any tick, which lets quiet tenants' writes through. */
    private static final int TRICKLE_BYTES = 8 << 10;

    private static final int LONGEST_HOLD_TICKS = 5 * Ticks.PER_SECOND;

    private final RejoinPace pace;
    private boolean isRejoining;

    /** What the follower must flush before more is appended. */
    private long owedBytes;

    private int owingTicks;
    private long appendedInTickBytes;

    public RejoinBudget(RejoinPace pace) {
        this.pace = pace;
    }

    /** @param rejoining whether the follower is being fed, and commits would wait for it if it caught up */
    public void tick(boolean rejoining) {
        isRejoining = rejoining;
        appendedInTickBytes = 0;
        owingTicks = owedBytes > 0 ? owingTicks + 1 : 0;
        if (!rejoining || !pace.isPacing() || owingTicks > LONGEST_HOLD_TICKS) {
            owedBytes = 0;
        }
    }

    public void noteSaturated() {
        if (isRejoining) {
            pace.noteSaturated();
        }
    }

    public void onAppended(int bytes) {
        if (isRejoining) {
            pace.onAppended(bytes);
            owingTicks = owedBytes > 0 ? owingTicks : 0;
            owedBytes += 2L * bytes;
            appendedInTickBytes += bytes;
        }
    }

    public void onFlushed(int bytes) {
        if (isRejoining) {
            pace.onFlushed(bytes);
            owedBytes -= bytes;
        }
    }

    public boolean holdsBack(int bytes) {
        return pace.isPacing() && owedBytes > 0 && appendedInTickBytes + bytes > TRICKLE_BYTES;
    }
}

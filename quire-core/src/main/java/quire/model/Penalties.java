package quire.model;

import java.util.HashMap;
import java.util.Map;

/**
 * Makes whoever has failed sit out a while, and twice as long after each relapse. One who then does well for as long as
 * the longest penalty starts afresh.
 */
public final class Penalties<K> {
    private record Penalty(long untilTick, int ticks) {}

    private final int firstTicks;
    private final int longestTicks;
    private final Map<K, Penalty> latest = new HashMap<>();

    public Penalties(int firstTicks, int longestTicks) {
        this.firstTicks = firstTicks;
        this.longestTicks = longestTicks;
    }

    /** Does nothing to one who is sitting out already. */
    public void impose(K who, long tick) {
        if (!isSittingOut(who, tick)) {
            int ticks = latest.get(who) instanceof Penalty last && tick < last.untilTick() + longestTicks
                    ? Math.min(2 * last.ticks(), longestTicks)
                    : firstTicks;
            latest.put(who, new Penalty(tick + ticks, ticks));
        }
    }

    public boolean isSittingOut(K who, long tick) {
        return latest.get(who) instanceof Penalty last && tick < last.untilTick();
    }
}

package quire.broker.catchup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import quire.model.Ticks;

/** Shares the rate of copying that the operator allows a node among its replicas that are behind. All its limits are fixed. */
public final class CatchUpBudget {
    /** A replica can only finish if it copies faster than its journal grows, so a few at a time beats all at once. */
    private static final int AT_ONCE = 3;

    /** A journal's writes are pipelined, so a copy that waits out a round trip for each reply can't outrun them. */
    private static final int MOST_REPLIES = 8;

    private static final int RECENT_TICKS = 10 * Ticks.PER_SECOND;

    /** Beyond this, a heap can't hold all its states twice. Only 0.2.0 let one get so full. */
    private static final double OVERFULL_HEAP = 1.5;

    /** Those that get nowhere keep their second states, but must not stop all the others at once. */
    private static final int MOST_STALLED_STATES = 3;

    private final IntToDoubleFunction heapFullness;
    private final Set<Integer> holdingTwoStates = new HashSet<>();
    private final Set<Integer> stalledWithTwoStates = new HashSet<>();
    private volatile long bytesPerTick;
    private final int replyBytes;
    private final Map<Integer, Integer> repliesByJournal = new HashMap<>();
    private final Set<Integer> copying = new HashSet<>();
    private long bytes;
    private double recentBytesPerTick;

    /** @param heapFullness of a journal's replicas, as a multiple of the written partitions that they would admit */
    public CatchUpBudget(long bytesPerSecond, int replyBytes, IntToDoubleFunction heapFullness) {
        this.heapFullness = heapFullness;
        this.replyBytes = replyBytes;
        this.bytesPerTick = bytesPerSecond / Ticks.PER_SECOND;
        this.bytes = bytesPerTick;
    }

    /** Any thread may call it. */
    public void setRate(long bytesPerSecond) {
        bytesPerTick = bytesPerSecond / Ticks.PER_SECOND;
    }

    /** A replica that catches up holds the leader's state beside its own. */
    boolean tryHoldSecondState(int journal) {
        if ((holdingTwoStates.isEmpty() && stalledWithTwoStates.size() < MOST_STALLED_STATES)
                || !isHeapOverfull(journal)) {
            holdingTwoStates.add(journal);
        }
        return holdingTwoStates.contains(journal);
    }

    public boolean isHeapOverfull(int journal) {
        return heapFullness.applyAsDouble(journal) > OVERFULL_HEAP;
    }

    boolean tryStart(int journal) {
        if (copying.size() < AT_ONCE) {
            copying.add(journal);
        }
        return copying.contains(journal);
    }

    /** How many replies a journal's next request may ask for: fewer when many are copying, but one at least. */
    int grantReplies(int journal, boolean throttled) {
        repliesByJournal.remove(journal);
        long left = AT_ONCE * MOST_REPLIES
                - repliesByJournal.values().stream().mapToInt(Integer::intValue).sum();
        // Live entries queue behind a burst of copies, so those that take turns share one tick's bytes between them.
        long share = bytesPerTick / replyBytes / Math.max(1, copying.size());
        int replies = Math.clamp(throttled ? Math.min(left, share) : left, 1, MOST_REPLIES);
        repliesByJournal.put(journal, replies);
        return replies;
    }

    public void finish(int journal) {
        repliesByJournal.remove(journal);
        copying.remove(journal);
        holdingTwoStates.remove(journal);
        stalledWithTwoStates.remove(journal);
    }

    /** For a journal that gets nowhere, and must not keep the others from their turn. */
    void giveUpTurn(int journal, boolean keepsSecondState) {
        finish(journal);
        if (keepsSecondState) {
            stalledWithTwoStates.add(journal);
        }
    }

    boolean hasBytes() {
        return bytes > 0;
    }

    void spend(int spent) {
        bytes -= spent;
        recentBytesPerTick += (double) spent / RECENT_TICKS;
    }

    /** Generous, since a copy that takes its turns in small steps doesn't reach the limit, and is slowed by it all the same. */
    public boolean isHoldingBack() {
        return recentBytesPerTick > bytesPerTick / 4.0;
    }

    public void tick() {
        recentBytesPerTick -= recentBytesPerTick / RECENT_TICKS;
        bytes = Math.min(bytesPerTick, bytes + bytesPerTick);
    }
}

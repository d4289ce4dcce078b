package quire.broker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quire.model.Ticks;

/** Shares a node's rate of copying among its replicas that are behind. */
final class CatchUpBudget {
    /** A replica can only finish if it copies faster than its journal grows, so a few at a time beats all at once. */
    private static final int AT_ONCE = 3;

    /** A journal's writes are pipelined, so a copy that waits out a round trip for each reply can't outrun them. */
    private static final int MOST_REPLIES = 8;

    private final long bytesPerTick;
    private final int replyBytes;
    private final Map<Integer, Integer> repliesByJournal = new HashMap<>();
    private final Set<Integer> copying = new HashSet<>();
    private long bytes;

    CatchUpBudget(long bytesPerSecond, int replyBytes) {
        this.replyBytes = replyBytes;
        this.bytesPerTick = bytesPerSecond / Ticks.PER_SECOND;
        this.bytes = bytesPerTick;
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
        int replies = Math.clamp(throttled ? Math.min(left, bytesPerTick / replyBytes) : left, 1, MOST_REPLIES);
        repliesByJournal.put(journal, replies);
        return replies;
    }

    void finish(int journal) {
        repliesByJournal.remove(journal);
        copying.remove(journal);
    }

    boolean hasBytes() {
        return bytes > 0;
    }

    void spend(int spent) {
        bytes -= spent;
    }

    void tick() {
        bytes = Math.min(bytesPerTick, bytes + bytesPerTick);
    }
}

package quire.broker;

import java.util.HashSet;
import java.util.Set;
import quire.model.Ticks;

/** Shares a node's rate of copying among its replicas that are behind. */
final class CatchUpBudget {
    /** A replica can only finish if it copies faster than its journal grows, so a few at a time beats all at once. */
    private static final int AT_ONCE = 3;

    private final long bytesPerTick;
    private final Set<Integer> copying = new HashSet<>();
    private long bytes;

    CatchUpBudget(long bytesPerSecond) {
        this.bytesPerTick = bytesPerSecond / Ticks.PER_SECOND;
        this.bytes = bytesPerTick;
    }

    boolean tryStart(int journal) {
        if (copying.size() < AT_ONCE) {
            copying.add(journal);
        }
        return copying.contains(journal);
    }

    void finish(int journal) {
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

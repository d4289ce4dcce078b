package quire.flow;

import java.util.concurrent.atomic.AtomicLongArray;
import quire.model.Ticks;
import quire.model.metadata.JournalKind;

/**
 * Counts the time for which writes wait at a node's leaders, by cause. Leaders look at each tick, and a tick counts
 * once however many writes wait. So a count's growth is the part of the time for which that cause held anyone.
 */
public final class WriteWaits {
    /** A write waits for the first six before it is appended, and for the others afterwards. */
    public enum Cause {
        /** The journal is changing leader, or has stopped committing. */
        CLOSED,
        /** The leader's disk has too much to flush. */
        DISK,
        /** Its journal has the most that one may have uncommitted. */
        JOURNAL_SHARE,
        /** Its tenant, or all tenants, have used up the window. */
        WINDOW,
        /** A returning follower needs the link. */
        REJOIN,
        /** Disks are full, or its tenant is near its storage quota. */
        SPACE,
        /** A follower has yet to flush what it was sent earlier. */
        FEED,
        /** The link to a follower is full. */
        LINK
    }

    private final boolean[] isWaiting = new boolean[2 * Cause.values().length];
    private final AtomicLongArray ticks = new AtomicLongArray(isWaiting.length);

    /** In this tick. For the engine thread. */
    public void note(Cause cause, JournalKind kind) {
        isWaiting[slot(cause, kind == JournalKind.HOT)] = true;
    }

    /** In this tick. */
    boolean doHotWritesAwait(Cause cause) {
        return isWaiting[slot(cause, true)];
    }

    void tick() {
        for (int slot = 0; slot < isWaiting.length; slot++) {
            if (isWaiting[slot]) {
                isWaiting[slot] = false;
                ticks.incrementAndGet(slot);
            }
        }
    }

    /** Since the node started, in hot journals or in the others. Any thread may call it. */
    public double seconds(Cause cause, boolean isHot) {
        return (double) ticks.get(slot(cause, isHot)) / Ticks.PER_SECOND;
    }

    private static int slot(Cause cause, boolean isHot) {
        return 2 * cause.ordinal() + (isHot ? 1 : 0);
    }
}

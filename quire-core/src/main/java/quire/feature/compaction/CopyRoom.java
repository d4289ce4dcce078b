package quire.feature.compaction;

import quire.model.Headroom;
import quire.spi.CleanerHost;
import quire.spi.ControlLog;

/** How much one pass may write, by the room on its journal's disks. */
final class CopyRoom {
    private final ControlLog log;
    private final long smallBytes;
    private final long foundEarlier;
    private long found = Headroom.AMPLE;

    /** The room that a {@link CopyPlan} has found to be enough. Without one, a copy takes no more than it leaves. */
    private long plannedBytes;

    /** @param foundEarlier what the partition's last pass {@linkplain #found found} */
    CopyRoom(ControlLog log, CleanerHost host, long foundEarlier) {
        this.smallBytes = host.smallCopyBytes();
        this.log = log;
        this.foundEarlier = foundEarlier;
    }

    /** For a plan. A small one may use a full disk's margin, since it may free much more. */
    long allowedBytes() {
        return Math.max(smallBytes, spareBytes());
    }

    /** For a copy that frees nothing. */
    long spareBytes() {
        long room = log.headroom() == Headroom.AMPLE ? foundEarlier : log.headroom();
        return room - room / 4;
    }

    /** Whether the plan goes only by what an earlier pass has found. */
    boolean mayHaveGrown() {
        return log.headroom() == Headroom.AMPLE;
    }

    void plan(long bytes) {
        plannedBytes = bytes;
    }

    /** Whether the copy may grow to this size. */
    boolean allows(long bytes) {
        long headroom = log.headroom();
        if (bytes <= Math.max(smallBytes, headroom) || (bytes <= plannedBytes && headroom > Headroom.FULL)) {
            return true;
        }
        found = bytes + headroom;
        return false;
    }

    /**
     * The room that there is without this pass's copy, if that has run out. Disks say how much is left only once it is scarce, which it may
     * cease to be when the copy is dropped.
     */
    long found() {
        return found;
    }
}

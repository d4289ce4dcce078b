package quire.feature.compaction;

import java.time.Duration;
import quire.model.Piece;
import quire.model.metadata.CleanupPolicy;

/** When a policy calls for a pass, and which of the newest messages that leaves alone. */
record CleaningRules(CleanupPolicy policy) {
    static final long NEVER = Long.MAX_VALUE;

    /** A consumer that is no further behind sees every message. */
    private static final long SPARED_MILLIS = Duration.ofMinutes(15).toMillis();

    private static final long SPARED_BYTES = 1 << 30;

    /** Less isn't worth a pass's commits, unless a deadline has passed. */
    private static final long WORTHWHILE_BYTES = 1 << 20;

    /** Nothing expires in a compacted partition, so only cleaning leaves it room to move again. */
    private static final int CROWDED_PIECES = Piece.MAX_PIECES / 2;

    /** No pass is called for before this journal time, unless the partition or the policy changes. It takes no look at the disk. */
    long dueMillis(PieceSnapshot partition) {
        long due = Math.min(tombstonesDueMillis(partition), leftoversDueMillis(partition));
        if (partition.dirtyBytes() == 0) {
            return due;
        }
        boolean needsNoDeadline = isCrowded(partition) || isWorthItsBytes(partition, partition.dirtyBytes());
        long wait = needsNoDeadline ? 0 : deadlineAge(partition, partition.dirtyBytes());
        long spared = partition.dirtyBytes() > sparedBytes() ? 0 : sparedMillis();
        return Math.min(
                due, after(partition.oldestDirtyMillis(), Math.max(wait, Math.max(spared, policy.minLagMillis()))));
    }

    /**
     * @param cleanableBytes those of its uncleaned bytes that aren't spared
     * @param limitOffset queues let nothing go from here on
     */
    boolean callsForPass(PieceSnapshot partition, long cleanableBytes, QueuedJobs jobs, long limitOffset) {
        long now = partition.nowMillis();
        return (tombstonesDueMillis(partition) <= now && partition.cleaning().lastTombstone() < limitOffset)
                || (leftoversDueMillis(partition) <= now && !jobs.spares(partition.firstLeftover()))
                || (cleanableBytes > 0
                        && (isCrowded(partition)
                                || isWorthItsBytes(partition, cleanableBytes)
                                || after(partition.oldestDirtyMillis(), deadlineAge(partition, cleanableBytes))
                                        <= now));
    }

    /** How long a partition that seemed due, but had too little to clean, is left to age. */
    long recheckMillis() {
        return Math.max(sparedMillis(), policy.minLagMillis()) / 16;
    }

    /** A message is spared while it is this young, unless {@link #sparedBytes} have followed it. */
    long sparedMillis() {
        return Math.min(SPARED_MILLIS, Math.min(policy.segmentMillis(), policy.maxLagMillis() / 2));
    }

    long sparedBytes() {
        return Math.min(SPARED_BYTES, policy.segmentBytes());
    }

    /** The tombstones before this offset may go. */
    long tombstonesFrom(PieceSnapshot partition) {
        return partition.cleaning().cleaned().endBefore(partition.nowMillis() - policy.tombstoneMillis());
    }

    private long tombstonesDueMillis(PieceSnapshot partition) {
        Cleaning cleaning = partition.cleaning();
        return cleaning.lastTombstone() < partition.firstOffset()
                        || cleaning.lastTombstone() >= partition.piece().cleanedEnd()
                ? NEVER
                : after(cleaning.cleaned().millisOf(cleaning.lastTombstone(), NEVER), policy.tombstoneMillis());
    }

    private long leftoversDueMillis(PieceSnapshot partition) {
        if (partition.firstLeftover() == Long.MAX_VALUE) {
            return NEVER;
        }
        long lastCleaned =
                partition.cleaning().cleaned().millisOf(partition.piece().cleanedEnd() - 1, NEVER);
        return after(lastCleaned, Math.min(policy.maxLagMillis(), policy.segmentMillis()));
    }

    private static boolean isCrowded(PieceSnapshot partition) {
        return partition.piece().count() >= CROWDED_PIECES;
    }

    private boolean isWorthItsBytes(PieceSnapshot partition, long dirtyBytes) {
        return hasRatio(partition, dirtyBytes) && dirtyBytes >= Math.min(WORTHWHILE_BYTES, policy.segmentBytes());
    }

    private long deadlineAge(PieceSnapshot partition, long dirtyBytes) {
        return Math.min(policy.maxLagMillis(), hasRatio(partition, dirtyBytes) ? policy.segmentMillis() : NEVER);
    }

    private boolean hasRatio(PieceSnapshot partition, long dirtyBytes) {
        return dirtyBytes > policy.dirtyRatio() * (dirtyBytes + partition.cleanBytes());
    }

    /** The first time at which more than the wait has passed. */
    private static long after(long millis, long wait) {
        return millis == NEVER || wait > NEVER / 4 ? NEVER : millis + wait + 1;
    }
}

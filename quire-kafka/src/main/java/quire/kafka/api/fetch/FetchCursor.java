package quire.kafka.api.fetch;

import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.PartitionRef;

/** One consumer's place in one partition. */
final class FetchCursor {
    static final long NEVER_TOLD = -2;
    /** Most clients rotate their partitions themselves, and are given this many fetches in which to do so. */
    static final int MAX_TIMES_PASSED_OVER = 3;

    final FetchSession session;
    final PartitionRef partition;

    long offset;
    int maxBytes;
    int leaderEpoch;
    /** That of the message before its offset, or negative if the client doesn't say. */
    int lastFetchedEpoch;
    /** The leader epoch in which that was found to agree with the partition, or 0. */
    int checkedInEpoch;

    /** What the client last heard. An incremental reply leaves out a partition that has nothing to add. */
    long toldStartOffset = NEVER_TOLD;

    long toldNextOffset = NEVER_TOLD;
    long toldStableOffset = NEVER_TOLD;

    /** The last full fetch that listed it. */
    int generation;

    /** Its place in that fetch's list. */
    int listedAt;
    /** How many replies in a row have left the records at its offset behind, for the sake of other partitions. */
    int timesPassedOver;

    boolean queued;
    /** No longer in its session, though it may still be in the queue. */
    boolean forgotten;
    /** The number of the piece from which it was last served. */
    int piece;

    /** Whether the last word of it was that the consumer should go to the leader. */
    boolean wasSentToLeader;

    /** Until when it may wait for this node to start serving its partition; 0 if it doesn't. */
    long earlyUntilNanos;

    /** The piece that {@link #earlyUntilNanos} is for. A later move is waited for afresh. */
    int awaitedPiece;
    /** Its part of the reply being put together. */
    @Nullable
    FetchPartitionResult result;

    PartitionWatches.@Nullable Watch watch;

    @Nullable
    FetchCursor previousWatcher;

    @Nullable
    FetchCursor nextWatcher;

    FetchCursor(FetchSession session, PartitionRef partition) {
        this.session = session;
        this.partition = partition;
    }

    boolean isOverdue() {
        return timesPassedOver >= MAX_TIMES_PASSED_OVER;
    }
}

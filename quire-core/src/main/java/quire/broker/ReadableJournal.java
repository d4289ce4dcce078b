package quire.broker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.partition.OpenTransaction;
import quire.model.OffsetGaps;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.Leadership;

/**
 * A journal's partitions while this node leads it, or follows it in sync, in one epoch. Any thread may call it, and no call blocks.
 *
 * <p>A partition is named by its open piece, but the answers are for the whole partition, wherever its earlier pieces lie.
 *
 * <p>Whatever it shows is committed. But if this node has been deposed without knowing, its successor may have added to that, or
 * deleted it. So {@link #confirm} must come before any answer that has messages, or says where a partition ends or starts.
 * A follower's confirmation also brings it up to date, so there it must come before the reading too.
 */
public interface ReadableJournal extends Leadership {
    /** Clients see it shifted, as {@link Route#clientEpoch} says. So are all the other epochs here. */
    @Override
    int epoch();

    /** Whether the route's piece has been continued here, if it had to be, and hasn't been sealed. */
    boolean serves(Route route);

    long startOffset(long pieceId);

    /** Batches before this offset have been compacted, and no longer show who produced them. 0 if none has. */
    default long cleanedEnd(long pieceId) {
        return 0;
    }

    /** The leader epoch of the partition's first retained message, or the present one if it has none. */
    int startEpoch(long pieceId);

    /** The partition's high watermark. A gap that no message follows yet is left out, so that consumers can reach it. */
    long nextOffset(long pieceId);

    /** Kafka's last stable offset: every transaction with a batch before it has ended. */
    default long stableOffset(long pieceId) {
        return nextOffset(pieceId);
    }

    /** See {@link quire.spi.Partitions#findAborts}. */
    default CompletableFuture<Aborts> findAborts(
            Topic topic, Route route, List<BatchBytes> batches, long from, Aborts.Patience patience) {
        for (BatchBytes batch : batches) {
            if (batch.isTransactional() && !batch.isMarker()) {
                return findAborts(
                        topic,
                        route,
                        Math.max(from, batch.baseOffset()),
                        batches.getLast().endOffset(),
                        patience);
            }
        }
        return WatchedFuture.completedFuture(Aborts.NONE);
    }

    /** The same for a range, which must begin within a batch that a transaction wrote. */
    default CompletableFuture<Aborts> findAborts(
            Topic topic, Route route, long from, long to, Aborts.Patience patience) {
        return WatchedFuture.completedFuture(Aborts.NONE);
    }

    default List<OpenTransaction> openTransactions(long pieceId) {
        return List.of();
    }

    /** A read in one gets the first batch after it. */
    default OffsetGaps gaps(long pieceId) {
        return OffsetGaps.NONE;
    }

    /** No retained message of the partition has a later timestamp. The one that had this may have been deleted. */
    long timestampCeiling(long pieceId);

    long retainedBytes(long pieceId);

    /** The partition's earlier pieces, oldest first. Only operators need to know. */
    List<SealedPiece> history(long pieceId);

    /**
     * Whole batches from memory, beginning with the one that holds the offset, even if it exceeds {@code maxBytes}.
     *
     * @param allocator gives a buffer with room for the bytes asked for; called at most once
     * @return that buffer, flipped, or null if {@link #read} is needed
     */
    @Nullable
    ByteBuffer readFresh(long pieceId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator);

    /** Whether {@link #readFresh} would find this offset just now. */
    boolean isFresh(long pieceId, long offset);

    /**
     * Whole batches from the disk or the bucket, which tenants share fairly. Empty if the offset isn't retained. Fails
     * if the data is damaged here, or lies in an earlier piece that no replica can serve just now, so the client should
     * retry. It ends where a piece does. Cancelling it spares the read.
     */
    CompletableFuture<List<CommittedBatch>> read(Topic topic, Route route, long offset, int maxBytes);

    /** Like {@link #read}, but from memory if they are there. */
    default CompletableFuture<List<BatchBytes>> readBatches(Topic topic, Route route, long offset, int maxBytes) {
        return readFresh(route.pieceId(), offset, maxBytes, ByteBuffer::allocate) instanceof ByteBuffer fresh
                ? WatchedFuture.completedFuture(split(fresh))
                : read(topic, route, offset, maxBytes)
                        .thenApply(batches ->
                                batches.stream().map(CommittedBatch::bytes).toList());
    }

    private static List<BatchBytes> split(ByteBuffer joined) {
        List<BatchBytes> batches = new ArrayList<>();
        while (joined.hasRemaining()) {
            byte[] batch = new byte[BatchBytes.sizeAt(joined)];
            joined.get(batch);
            batches.add(new BatchBytes(batch));
        }
        return batches;
    }

    /** Like {@link #read}, for a write that waits for it. So it isn't held to the pace that spares producers. */
    default CompletableFuture<List<CommittedBatch>> readForWrite(Topic topic, Route route, long offset, int maxBytes) {
        return read(topic, route, offset, maxBytes);
    }

    /** Whether a {@link #read} might wait for the bucket, which a fetch must not do while it has other partitions to serve. */
    default boolean mayNeedBucket(long pieceId, long offset) {
        return false;
    }

    /** Whether such reads are getting their batches on this node, so that one that waits is likely to be waiting for its turn. */
    default boolean arePreparedReadsMoving() {
        return false;
    }

    /**
     * Has such a read done in the background. It goes on even if nobody waits for it any longer.
     *
     * @param onReady is called once it has ended, on any thread
     * @return what ends the wait for that call, or null if it is time for {@link #readPrepared} already
     */
    default @Nullable Runnable prepareRead(Topic topic, Route route, long offset, int maxBytes, Runnable onReady) {
        return null;
    }

    /** Like {@link #read}, but it takes what {@link #prepareRead} has left, which may be half a minute old, but is never from before a cleaning. */
    default CompletableFuture<List<CommittedBatch>> readPrepared(Topic topic, Route route, long offset, int maxBytes) {
        return read(topic, route, offset, maxBytes);
    }

    /** Whether the consumer that is at this offset would fall further behind its producer if it had to wait to read. */
    boolean isReadUrgent(long pieceId, long offset);

    /** The first batch that ends after {@code offset} and has a timestamp of at least this. May fail like a read. */
    CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp);

    /**
     * Where an epoch up to the present one ends in a partition. It may need the disk, and fail like a read, but only if
     * the partition has been written to in a later epoch.
     */
    CompletableFuture<EpochEnd> findEpochEnd(Topic topic, Route route, int epoch);
}

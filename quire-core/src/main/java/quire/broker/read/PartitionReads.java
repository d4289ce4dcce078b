package quire.broker.read;

import static quire.broker.history.ReadScheduler.READ_COST;
import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.history.HistoryReader;
import quire.broker.history.PieceLookups;
import quire.broker.history.ReadScheduler;
import quire.broker.history.TieredReplica;
import quire.feature.retention.TrimPoint;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.partition.Partition;
import quire.spi.BatchFormat;
import quire.spi.BatchSource;
import quire.spi.CleanerHost;
import quire.spi.EvictedBatches;
import quire.storage.Replica;

/**
 * Reads and searches whole partitions whose open pieces are in one replica, by sending each question to the piece that can
 * answer it. Only the open piece says what has been trimmed: an earlier one that can't be reached is never passed over.
 */
public final class PartitionReads {
    private final Replica replica;
    private final BacklogReads backlogReads;
    private final HistoryReader history;
    private final EvictedBatches evicted;
    private final DetachedReads detached;
    private final TieredReplica tiers;
    private final CleanerHost cleaner;

    public PartitionReads(
            Replica replica,
            BacklogReads backlogReads,
            HistoryReader history,
            EvictedBatches evicted,
            DetachedReads detached,
            CleanerHost cleaner) {
        this.cleaner = cleaner;
        this.replica = replica;
        this.backlogReads = backlogReads;
        this.history = history;
        this.evicted = evicted;
        this.detached = detached;
        this.tiers = new TieredReplica(replica, evicted, backlogReads);
    }

    @Nullable
    ByteBuffer readFresh(long pieceId, long from, int maxBytes, IntFunction<ByteBuffer> allocator) {
        long offset = pastGap(pieceId, from);
        ByteBuffer fresh = replica.readFresh(pieceId, offset, maxBytes, allocator);
        return fresh == null && earlierPieceAt(pieceId, offset) instanceof SealedPiece row
                ? history.readFresh(pieceId, row, offset, maxBytes, allocator)
                : fresh;
    }

    boolean isFresh(long pieceId, long from) {
        long offset = pastGap(pieceId, from);
        return replica.isFresh(pieceId, offset)
                || (earlierPieceAt(pieceId, offset) instanceof SealedPiece row
                        && history.isFresh(pieceId, row, offset));
    }

    /** Only an earlier piece's own replicas know how much of it they have evicted. */
    boolean mayNeedBucket(long pieceId, long from) {
        if (!detached.isOn()) {
            return false;
        }
        long offset = pastGap(pieceId, from);
        return earlierPieceAt(pieceId, offset) != null || evicted.holds(replica, pieceId, offset);
    }

    boolean arePreparedReadsMoving() {
        return detached.areMoving();
    }

    @Nullable
    Runnable prepare(String tenant, long pieceId, long offset, int maxBytes, Runnable onReady) {
        return replica.state().partition(pieceId) instanceof Partition held
                ? detached.prepare(
                        tenant,
                        DetachedReads.Position.in(held, offset),
                        Math.min(maxBytes, held.retainedBytesWithHistory()),
                        bytes -> read(tenant, pieceId, offset, bytes),
                        onReady)
                : null;
    }

    CompletableFuture<List<CommittedBatch>> readPrepared(String tenant, long pieceId, long offset, int maxBytes) {
        return replica.state().partition(pieceId) instanceof Partition held
                        && detached.take(DetachedReads.Position.in(held, offset), maxBytes)
                                instanceof CompletableFuture<List<CommittedBatch>> prepared
                ? prepared
                : read(tenant, pieceId, offset, maxBytes);
    }

    CompletableFuture<List<CommittedBatch>> read(String tenant, long pieceId, long from, int maxBytes) {
        // Only its successor knows whether those messages were deleted or copied.
        if (replica.state().partition(pieceId) instanceof Partition held
                && held.piece().sealed()
                && from < held.firstRetainedOffset()) {
            return failedFuture(new IOException("the partition has moved on"));
        }
        long offset = pastGap(pieceId, from);
        BacklogReads.Consumer consumer = consumerAt(pieceId, offset);
        if (earlierPieceAt(pieceId, offset) instanceof SealedPiece row) {
            boolean isUrgent = backlogReads.claimCredit(consumer);
            var read = history.read(tenant, new BatchSource.Sealed(pieceId, row), offset, maxBytes, isUrgent);
            var noted = read.thenApply(batches -> {
                backlogReads.noteProgress(consumer, batches, isUrgent);
                return batches;
            });
            if (isUrgent) {
                noted.whenComplete((_, _) -> backlogReads.releaseCredit(consumer));
            }
            var result = unlessTrimmed(noted, pieceId, offset, () -> completedFuture(List.of()));
            result.whenComplete((_, _) -> read.cancel(false));
            return unlessDropped(pieceId, () -> result);
        }
        long retained = replica.state().partition(pieceId) instanceof Partition held ? held.retainedBytes() : 0;
        return readOpenPiece(
                tenant,
                pieceId,
                offset,
                maxBytes,
                read -> backlogReads.fetch(
                        tenant, READ_COST + (int) Math.min(Math.min(maxBytes, 1 << 30), retained), consumer, read));
    }

    CompletableFuture<List<CommittedBatch>> readUnpaced(String tenant, long pieceId, long from, int maxBytes) {
        long offset = pastGap(pieceId, from);
        if (earlierPieceAt(pieceId, offset) instanceof SealedPiece row) {
            var read = history.read(tenant, new BatchSource.Sealed(pieceId, row), offset, maxBytes, true);
            return unlessDropped(pieceId, () -> unlessTrimmed(read, pieceId, offset, () -> completedFuture(List.of())));
        }
        return readOpenPiece(
                tenant,
                pieceId,
                offset,
                maxBytes,
                read -> backlogReads.submitOnCredit(tenant, READ_COST + maxBytes, read));
    }

    private CompletableFuture<List<CommittedBatch>> readOpenPiece(
            String tenant,
            long pieceId,
            long offset,
            int maxBytes,
            Function<ReadScheduler.Read<List<CommittedBatch>>, CompletableFuture<List<CommittedBatch>>> onDisk) {
        return tiers.read(
                pieceId,
                offset,
                () -> onDisk.apply(() -> replica.read(
                        new OffsetRange(pieceId, offset, replica.state().nextOffset(pieceId)), maxBytes)),
                () -> evicted.read(tenant, replica, pieceId, offset, maxBytes));
    }

    boolean isUrgent(long pieceId, long offset) {
        return backlogReads.hasEarned(consumerAt(pieceId, pastGap(pieceId, offset)));
    }

    private long pastGap(long pieceId, long offset) {
        return replica.state().gaps(pieceId).skip(offset);
    }

    private BacklogReads.Consumer consumerAt(long pieceId, long offset) {
        return new BacklogReads.Consumer(
                pieceId,
                offset,
                () -> replica.state().partition(pieceId) instanceof Partition held ? held.bytesEver() : 0);
    }

    CompletableFuture<Optional<BatchInfo>> findTimestamp(String tenant, long pieceId, long offset, long timestamp) {
        return unlessDropped(pieceId, () -> searchByTime(tenant, pieceId, offset, timestamp));
    }

    private CompletableFuture<Optional<BatchInfo>> searchByTime(
            String tenant, long pieceId, long offset, long timestamp) {
        for (SealedPiece row : earlierPieces(pieceId)) {
            long from = Math.max(offset, row.startOffset());
            if (from < row.endOffset() && row.maxTimestamp() >= timestamp) {
                var search = history.findTimestamp(tenant, pieceId, row, from, timestamp)
                        .thenCompose(found -> found.isPresent()
                                ? completedFuture(found)
                                : searchByTime(tenant, pieceId, row.endOffset(), timestamp));
                return unlessTrimmed(search, pieceId, from, () -> searchByTime(tenant, pieceId, offset, timestamp));
            }
        }
        return tiers.findTimestamp(tenant, pieceId, offset, timestamp);
    }

    /** @param presentEpoch the one that clients see now */
    CompletableFuture<EpochEnd> findEpochEnd(String tenant, long pieceId, int epoch, int presentEpoch) {
        // A consumer that is in a gap has read what was lost, and may want to know.
        return unlessDropped(
                pieceId,
                () -> searchByEpoch(tenant, pieceId, epoch, presentEpoch),
                end -> new EpochEnd(end.epoch(), replica.state().gaps(pieceId).skipBack(end.offset())));
    }

    private CompletableFuture<EpochEnd> searchByEpoch(String tenant, long pieceId, int epoch, int presentEpoch) {
        // The end is read first, so that no batch before it can be of a later epoch than the partition shows.
        long end = replica.state().nextOffset(pieceId);
        Partition held = replica.state().partition(pieceId);
        if (held == null || held.firstRetainedOffset() >= end || epoch == presentEpoch) {
            return completedFuture(new EpochEnd(epoch, end));
        }
        int last = held.lastEpoch();
        if (last <= epoch) {
            return completedFuture(new EpochEnd(last, end));
        }
        for (SealedPiece copy : held.piece().history()) {
            if (copy.isCopy() && !copy.isEmpty() && copy.lastEpoch() > epoch) {
                return unlessTrimmed(
                        searchCopyByEpoch(tenant, pieceId, copy, epoch),
                        pieceId,
                        copy.startOffset(),
                        () -> searchByEpoch(tenant, pieceId, epoch, presentEpoch));
            }
        }
        // A trim empties the list before it changes this, so with a row that retains anything it is the piece's first.
        int firstOpenEpoch = held.startEpoch();
        SealedPiece before = null;
        for (SealedPiece row : held.piece().history()) {
            if (row.isEmpty()) {
                continue;
            }
            if (row.startEpoch() > epoch) {
                return completedFuture(new EpochEnd(before == null ? epoch : before.lastEpoch(), row.startOffset()));
            }
            if (row.lastEpoch() > epoch) {
                return unlessTrimmed(
                        history.findEpochEnd(tenant, pieceId, row, epoch),
                        pieceId,
                        row.startOffset(),
                        () -> searchByEpoch(tenant, pieceId, epoch, presentEpoch));
            }
            before = row;
        }
        if (before != null && firstOpenEpoch > epoch) {
            return completedFuture(new EpochEnd(before.lastEpoch(), before.endOffset()));
        }
        // Every busy partition's consumers ask just after a failover, when reads from disk are being held back.
        return PieceLookups.freshEpochEnd(replica, pieceId, epoch) instanceof EpochEnd fresh
                ? completedFuture(fresh)
                : tiers.findEpochEnd(tenant, pieceId, epoch);
    }

    /**
     * A cleaned batch also spans the removed offsets before its first record, which may have been the epoch's last. A consumer that has read
     * them would take an earlier end for truncation, so the end is that record's offset.
     */
    private CompletableFuture<EpochEnd> searchCopyByEpoch(String tenant, long pieceId, SealedPiece copy, int epoch) {
        CompletableFuture<Long> laterFrom = copy.startEpoch() > epoch
                ? completedFuture(copy.startOffset())
                : history.findEpochEnd(tenant, pieceId, copy, epoch)
                        .thenApply(end -> Math.max(end.offset(), copy.startOffset()));
        return laterFrom.thenCompose(from -> history.read(tenant, new BatchSource.Sealed(pieceId, copy), from, 1, true)
                .thenApplyAsync(
                        batches -> new EpochEnd(
                                epoch,
                                batches.isEmpty()
                                        ? copy.endOffset()
                                        : Math.max(
                                                from,
                                                firstRecordOf(batches.getFirst().bytes()))),
                        cleaner.worker()));
    }

    private long firstRecordOf(BatchBytes cleaned) {
        try (BatchFormat.Records records = cleaner.format().open(cleaned)) {
            return !cleaned.isMarker() && records.next() ? records.offset() : cleaned.endOffset() - 1;
        }
    }

    CompletableFuture<Payload.Trim> locate(String tenant, TrimPoint point) {
        return point.locate(tenant, replica, evicted, search -> backlogReads.submit(tenant, READ_COST, search::run));
    }

    /** The partition may move on during a search, and this piece be dropped. All would then seem to have been trimmed. */
    private <T> CompletableFuture<T> unlessDropped(long pieceId, Supplier<CompletableFuture<T>> search) {
        return unlessDropped(pieceId, search, UnaryOperator.identity());
    }

    private <T> CompletableFuture<T> unlessDropped(
            long pieceId, Supplier<CompletableFuture<T>> search, UnaryOperator<T> finish) {
        Partition held = replica.state().partition(pieceId);
        CompletableFuture<T> asked = search.get();
        CompletableFuture<T> result = asked.thenCompose(answer ->
                held != null && held.piece().sealed() && replica.state().partition(pieceId) != held
                        ? failedFuture(new IOException("the partition has moved on"))
                        : completedFuture(finish.apply(answer)));
        result.whenComplete((_, _) -> asked.cancel(false));
        return result;
    }

    /** An earlier piece's replicas refuse what has been trimmed or deleted since they were asked, and that is no failure. */
    private <T> CompletableFuture<T> unlessTrimmed(
            CompletableFuture<T> asked, long pieceId, long offset, Supplier<CompletableFuture<T>> ifTrimmed) {
        return asked.exceptionallyCompose(
                failure -> earlierPieceAt(pieceId, offset) == null ? ifTrimmed.get() : failedFuture(failure));
    }

    /** Null unless one of them retains the offset. */
    private @Nullable SealedPiece earlierPieceAt(long pieceId, long offset) {
        for (SealedPiece row : earlierPieces(pieceId)) {
            if (offset < row.endOffset() && !row.isEmpty()) {
                return offset >= row.startOffset() ? row : null;
            }
        }
        return null;
    }

    private List<SealedPiece> earlierPieces(long pieceId) {
        return replica.state().partition(pieceId) instanceof Partition held
                ? held.piece().history()
                : List.of();
    }
}

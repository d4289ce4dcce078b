package quire.broker.history;

import static quire.model.WatchedFuture.completedFuture;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.model.OffsetRange;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.protocol.HistoryMessage.EpochFound;
import quire.protocol.HistoryMessage.FindEpoch;
import quire.protocol.HistoryMessage.FindTime;
import quire.protocol.HistoryMessage.PieceAnswer;
import quire.protocol.HistoryMessage.PieceBatches;
import quire.protocol.HistoryMessage.PieceQuery;
import quire.protocol.HistoryMessage.PieceRefusal;
import quire.protocol.HistoryMessage.ReadArchive;
import quire.protocol.HistoryMessage.ReadPiece;
import quire.protocol.HistoryMessage.TimeFound;
import quire.spi.EvictedBatches;
import quire.storage.Replica;

/** Works out the answer to a query from one replica. Any thread may call it. */
public final class PieceLookups {
    private PieceLookups() {}

    /** Null if it takes the disk. */
    static @Nullable PieceAnswer fromMemory(Replica replica, PieceQuery query) {
        long pieceId = query.piece().pieceId();
        return switch (query) {
            case ReadPiece read -> readFresh(replica, read);
            case ReadArchive read -> readFresh(replica, read);
            case FindEpoch find ->
                freshEpochEnd(replica, pieceId, find.epoch()) instanceof EpochEnd end ? found(find, end) : null;
            case FindTime _ -> null;
        };
    }

    /** From the disk or the bucket. Cancelling the result spares a read. */
    static CompletableFuture<PieceAnswer> fromStorage(
            Replica replica, PieceQuery query, EvictedBatches evicted, ReadScheduler disk) {
        long pieceId = query.piece().pieceId();
        var tiers = new TieredReplica(replica, evicted, disk);
        Function<ReadScheduler.Read<PieceAnswer>, CompletableFuture<PieceAnswer>> onDisk = read -> query.isUrgent()
                ? disk.submitOnCredit(query.tenant(), costOf(query), read)
                : disk.submit(
                        query.tenant(),
                        costOf(query),
                        read,
                        answer -> answer instanceof PieceBatches found ? found.batches() : List.of());
        return switch (query) {
            case ReadPiece read ->
                tiers.read(
                        pieceId,
                        read.offset(),
                        () -> onDisk.apply(() -> read(replica, read)),
                        // The reader of the bucket reads ahead by itself, for one who asks offset by offset.
                        () -> read.fromByte() != ReadPiece.AT_OFFSET
                                ? completedFuture(new PieceBatches(read.id(), List.of()))
                                : readEvicted(
                                        replica,
                                        read,
                                        new OffsetRange(
                                                pieceId,
                                                read.offset(),
                                                read.piece().endOffset()),
                                        read.maxBytes(),
                                        evicted));
            case ReadArchive read ->
                tiers.read(
                        pieceId,
                        read.offset(),
                        () -> onDisk.apply(() -> read(replica, read)),
                        () -> readEvicted(replica, read, whatIsLeft(replica, read), read.maxBytes(), evicted));
            case FindEpoch find ->
                tiers.findEpochEnd(find.tenant(), pieceId, find.epoch()).thenApply(end -> found(find, end));
            case FindTime find ->
                tiers.findTimestamp(find.tenant(), pieceId, find.offset(), find.timestamp())
                        .thenApply(batch -> found(find, batch.orElse(null)));
        };
    }

    private static CompletableFuture<PieceAnswer> readEvicted(
            Replica replica, PieceQuery query, OffsetRange range, int maxBytes, EvictedBatches evicted) {
        return evicted.read(query.tenant(), replica, range.partitionId(), range.from(), maxBytes)
                .thenApply(batches ->
                        batches.stream().filter(batch -> batch.overlaps(range)).toList())
                .thenApply(batches ->
                        batches.isEmpty() ? new PieceRefusal(query.id()) : new PieceBatches(query.id(), batches));
    }

    private static @Nullable PieceAnswer readFresh(Replica replica, ReadPiece read) {
        long pieceId = read.piece().pieceId();
        long offset = read.offset();
        int maxBytes = read.maxBytes();
        if (read.fromByte() != ReadPiece.AT_OFFSET) {
            BatchInfo first = replica.freshBatchAtByte(pieceId, read.fromByte());
            if (first == null) {
                return null;
            }
            offset = first.baseOffset();
            maxBytes = bytesFrom(first, read);
            if (first.sizeBytes() > maxBytes) {
                return new PieceBatches(read.id(), List.of());
            }
        }
        List<CommittedBatch> batches = replica.freshBatches(pieceId, offset, maxBytes);
        return batches.isEmpty() ? null : new PieceBatches(read.id(), batches);
    }

    private static PieceAnswer read(Replica replica, ReadPiece read) throws IOException {
        long pieceId = read.piece().pieceId();
        long offset = read.offset();
        int maxBytes = read.maxBytes();
        if (read.fromByte() != ReadPiece.AT_OFFSET) {
            BatchInfo first = replica.firstBatchAfter(pieceId, offset, Long.MIN_VALUE, read.fromByte());
            if (first == null || first.sizeBytes() > bytesFrom(first, read)) {
                return new PieceBatches(read.id(), List.of());
            }
            offset = first.baseOffset();
            maxBytes = bytesFrom(first, read);
        }
        List<CommittedBatch> batches =
                replica.read(new OffsetRange(pieceId, offset, read.piece().endOffset()), maxBytes);
        return batches.isEmpty() ? new PieceRefusal(read.id()) : new PieceBatches(read.id(), batches);
    }

    private static @Nullable PieceAnswer readFresh(Replica replica, ReadArchive read) {
        OffsetRange left = whatIsLeft(replica, read);
        if (left.from() >= left.to()) {
            return new PieceBatches(read.id(), List.of());
        }
        List<CommittedBatch> batches = replica.freshBatches(left.partitionId(), left.from(), read.maxBytes()).stream()
                .filter(batch -> batch.overlaps(left))
                .toList();
        return batches.isEmpty() ? null : new PieceBatches(read.id(), batches);
    }

    private static PieceAnswer read(Replica replica, ReadArchive read) throws IOException {
        List<CommittedBatch> batches = replica.read(whatIsLeft(replica, read), read.maxBytes());
        return batches.isEmpty() ? new PieceRefusal(read.id()) : new PieceBatches(read.id(), batches);
    }

    private static OffsetRange whatIsLeft(Replica replica, ReadArchive read) {
        long id = read.piece().pieceId();
        return new OffsetRange(
                id,
                Math.max(read.offset(), replica.startOffset(id)),
                Math.min(read.piece().endOffset(), replica.state().nextOffset(id)));
    }

    /** From the start of a stretch's first batch, which usually began in the stretch before, to the stretch's end. */
    private static int bytesFrom(BatchInfo first, ReadPiece read) {
        return Math.clamp(read.fromByte() + read.maxBytes() - first.bytesBefore(), 0, Integer.MAX_VALUE);
    }

    /** Where an epoch ends within one piece, or null unless memory can tell. */
    public static @Nullable EpochEnd freshEpochEnd(Replica replica, long pieceId, int epoch) {
        return replica.freshBatchBeforeLaterEpoch(pieceId, epoch) instanceof BatchInfo batch
                ? new EpochEnd(batch.epoch(), batch.baseOffset() + batch.recordCount())
                : null;
    }

    private static EpochFound found(FindEpoch query, EpochEnd end) {
        return new EpochFound(query.id(), end.epoch(), end.offset());
    }

    private static TimeFound found(FindTime query, @Nullable BatchInfo batch) {
        return batch == null
                ? new TimeFound(query.id(), 0, 0, 0, 0, 0, 0, 0)
                : new TimeFound(
                        query.id(),
                        batch.baseOffset(),
                        batch.recordCount(),
                        batch.sizeBytes(),
                        batch.maxTimestamp(),
                        batch.timeMillis(),
                        batch.bytesBefore(),
                        batch.epoch());
    }

    static @Nullable BatchInfo batchIn(TimeFound found) {
        return found.recordCount() == 0
                ? null
                : new BatchInfo(
                        found.baseOffset(),
                        found.recordCount(),
                        found.sizeBytes(),
                        found.maxTimestamp(),
                        found.timeMillis(),
                        found.bytesBefore(),
                        found.epoch());
    }

    /** For sharing the disk and the links between tenants. */
    static int costOf(PieceQuery query) {
        return ReadScheduler.READ_COST
                + switch (query) {
                    case ReadPiece read -> read.maxBytes();
                    case ReadArchive read -> read.maxBytes();
                    case FindEpoch _, FindTime _ -> 0;
                };
    }
}

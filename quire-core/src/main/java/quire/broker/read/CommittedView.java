package quire.broker.read;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.ReadableJournal;
import quire.feature.transactions.partition.JournalTransactions;
import quire.feature.transactions.partition.OpenTransaction;
import quire.feature.transactions.partition.PartitionTransactions;
import quire.model.OffsetGaps;
import quire.model.OffsetRange;
import quire.model.entry.Aborts;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.storage.Replica;

/** A replica as other threads read it. It reads the committed state where it is called, and the disk on the reader threads. */
public abstract sealed class CommittedView implements ReadableJournal permits LeaderView, FollowerView {
    private final JournalTransactions transactions;
    private final Replica replica;
    private final PartitionReads reads;
    private final AcrossSwaps acrossSwaps;

    CommittedView(JournalTransactions transactions, Replica replica, PartitionReads reads) {
        this.transactions = transactions;
        this.replica = replica;
        this.reads = reads;
        this.acrossSwaps = new AcrossSwaps(replica);
    }

    @Override
    public boolean serves(Route route) {
        return replica.state().isOpen(route);
    }

    @Override
    public long startOffset(long pieceId) {
        return replica.state().firstRetainedOffset(pieceId);
    }

    @Override
    public long cleanedEnd(long pieceId) {
        return replica.state().partition(pieceId) instanceof Partition held
                ? held.piece().cleanedEnd()
                : 0;
    }

    @Override
    public int startEpoch(long pieceId) {
        Partition partition = replica.state().partition(pieceId);
        if (partition == null) {
            return epoch();
        }
        if (partition.piece().oldestRetained() instanceof SealedPiece oldest) {
            return oldest.startEpoch();
        }
        return partition.isEmpty() ? epoch() + partition.piece().epochShift() : partition.startEpoch();
    }

    @Override
    public long nextOffset(long pieceId) {
        return replica.state().partition(pieceId) instanceof Partition held ? held.endOffset() : 0;
    }

    @Override
    public long stableOffset(long pieceId) {
        JournalState state = replica.state();
        return state.partition(pieceId) instanceof Partition held
                ? PartitionTransactions.of(state).stableOffset(held, held.endOffset())
                : 0;
    }

    @Override
    public CompletableFuture<Aborts> findAborts(
            Topic topic, Route route, long from, long to, Aborts.Patience patience) {
        return transactions.findAborts(
                new OffsetRange(route.pieceId(), from, to),
                patience,
                (offset, maxBytes) -> readBatches(topic, route, offset, maxBytes));
    }

    @Override
    public List<OpenTransaction> openTransactions(long pieceId) {
        return PartitionTransactions.of(replica.state()).openIn(pieceId);
    }

    @Override
    public OffsetGaps gaps(long pieceId) {
        return replica.state().gaps(pieceId);
    }

    @Override
    public long timestampCeiling(long pieceId) {
        if (!(replica.state().partition(pieceId) instanceof Partition held)) {
            return Long.MIN_VALUE;
        }
        // The offsets are volatile, so reading them first shows the timestamps of all the batches that they cover.
        long ofOpenPiece = held.isEmpty() ? Long.MIN_VALUE : held.maxTimestamp();
        return held.piece().history().stream()
                .filter(row -> !row.isEmpty())
                .mapToLong(SealedPiece::maxTimestamp)
                .reduce(ofOpenPiece, Math::max);
    }

    @Override
    public long retainedBytes(long pieceId) {
        Partition partition = replica.state().partition(pieceId);
        return partition == null ? 0 : partition.retainedBytesWithHistory();
    }

    @Override
    public List<SealedPiece> history(long pieceId) {
        return replica.state().partition(pieceId) instanceof Partition held
                ? held.piece().history()
                : List.of();
    }

    @Override
    public @Nullable ByteBuffer readFresh(long pieceId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return reads.readFresh(pieceId, offset, maxBytes, allocator);
    }

    @Override
    public boolean isFresh(long pieceId, long offset) {
        return reads.isFresh(pieceId, offset);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, Route route, long offset, int maxBytes) {
        return acrossSwaps.ask(
                route.pieceId(),
                () -> reads.read(topic.tenant(), route.pieceId(), offset, maxBytes),
                batches -> !batches.isEmpty());
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> readForWrite(Topic topic, Route route, long offset, int maxBytes) {
        return acrossSwaps.ask(
                route.pieceId(),
                () -> reads.readUnpaced(topic.tenant(), route.pieceId(), offset, maxBytes),
                batches -> !batches.isEmpty());
    }

    @Override
    public boolean mayNeedBucket(long pieceId, long offset) {
        return reads.mayNeedBucket(pieceId, offset);
    }

    @Override
    public boolean arePreparedReadsMoving() {
        return reads.arePreparedReadsMoving();
    }

    @Override
    public @Nullable Runnable prepareRead(Topic topic, Route route, long offset, int maxBytes, Runnable onReady) {
        return reads.prepare(topic.tenant(), route.pieceId(), offset, maxBytes, onReady);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> readPrepared(Topic topic, Route route, long offset, int maxBytes) {
        return acrossSwaps.ask(
                route.pieceId(),
                () -> reads.readPrepared(topic.tenant(), route.pieceId(), offset, maxBytes),
                batches -> !batches.isEmpty());
    }

    @Override
    public boolean isReadUrgent(long pieceId, long offset) {
        return reads.isUrgent(pieceId, offset);
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp) {
        return acrossSwaps.ask(
                route.pieceId(),
                () -> reads.findTimestamp(topic.tenant(), route.pieceId(), offset, timestamp),
                _ -> false);
    }

    @Override
    public CompletableFuture<EpochEnd> findEpochEnd(Topic topic, Route route, int epoch) {
        return acrossSwaps.ask(
                route.pieceId(),
                () -> reads.findEpochEnd(topic.tenant(), route.pieceId(), epoch, route.clientEpoch(epoch())),
                _ -> false);
    }
}

package quire.broker.read;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.broker.replica.LeaderLog;
import quire.feature.retention.Retention;
import quire.feature.retention.TrimPoint;
import quire.feature.transactions.partition.JournalTransactions;
import quire.feature.transactions.partition.OpenTransaction;
import quire.feature.transactions.partition.PartitionTransactions;
import quire.model.Headroom;
import quire.model.OffsetGaps;
import quire.model.Outcome;
import quire.model.entry.Aborts;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.replication.JournalClock;
import quire.spi.SharedQuestion;
import quire.storage.Replica;

/**
 * A {@code LeaderRole} as other threads see it. It reads the replica's committed state where it is called, the disk on
 * the reader threads, and goes to the engine thread for all else.
 */
public final class LeaderView implements LedJournal {
    private final LeaderLog log;
    private final Retention retention;
    private final JournalTransactions transactions;
    private final Replica replica;
    private final PartitionReads reads;
    private final AcrossSwaps acrossSwaps;
    private final Executor engine;
    private final SharedQuestion followers;
    /** Only followers set their clocks, so this keeps step with the original, and any thread may read it. */
    private final JournalClock clock;

    public LeaderView(
            LeaderLog log,
            Retention retention,
            JournalTransactions transactions,
            Replica replica,
            JournalClock clock,
            PartitionReads reads,
            Executor engine) {
        this.log = log;
        this.retention = retention;
        this.transactions = transactions;
        this.replica = replica;
        this.reads = reads;
        this.acrossSwaps = new AcrossSwaps(replica);
        this.engine = engine;
        this.followers = SharedQuestion.overlapping(engine, log::confirm);
        this.clock = clock.copy();
    }

    @Override
    public int epoch() {
        return log.epoch();
    }

    @Override
    public boolean serves(Route route) {
        return replica.state().isOpen(route);
    }

    @Override
    public long nowMillis() {
        return clock.nowMillis();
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
    public CompletableFuture<Aborts> findAborts(Topic topic, Route route, long from, long to) {
        return transactions.findAborts(topic, route, from, to);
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
    public boolean isOutOfSpace() {
        return log.headroom() == Headroom.EXHAUSTED;
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        return followers.ask();
    }

    @Override
    public boolean hasLedSince(long moment) {
        return log.proofs().hasLedSince(moment);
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

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset) {
        return CompletableFuture.completedFuture(route.pieceId())
                .thenComposeAsync(id -> trimOnEngine(topic, id, startOffset), engine)
                .exceptionally(_ -> Outcome.UNAVAILABLE);
    }

    private CompletableFuture<Outcome> trimOnEngine(Topic topic, long pieceId, long offset) {
        if (replica.state().partition(pieceId) instanceof Partition held
                && held.firstRetainedOffset() < held.startOffset()
                && offset <= held.startOffset()) {
            return retention.deleteHistoryBefore(held, offset);
        }
        TrimPoint point = TrimPoint.at(replica, pieceId, offset);
        return reads.locate(topic.tenant(), point)
                .thenComposeAsync(trim -> log.appendControl(new Payload.Trims(List.of(trim))), engine)
                // The entry does nothing if a seal came first.
                .thenApply(outcome ->
                        outcome == Outcome.OK && startOffset(pieceId) < offset ? Outcome.NOT_LEADER : outcome);
    }
}

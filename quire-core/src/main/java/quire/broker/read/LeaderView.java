package quire.broker.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.broker.EpochEnd;
import quire.broker.LedJournal;
import quire.broker.Outcome;
import quire.broker.replica.LeaderLog;
import quire.broker.retention.HistoryDeletions;
import quire.broker.retention.TrimPoint;
import quire.model.CommittedBatch;
import quire.model.Headroom;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.model.Route;
import quire.model.SealedPiece;
import quire.model.Topic;
import quire.partition.Partition;
import quire.replication.JournalClock;
import quire.storage.BatchInfo;
import quire.storage.Replica;

/**
 * A {@code LeaderRole} as other threads see it. It reads the replica's committed state where it is called, the disk on
 * the reader threads, and goes to the engine thread for all else.
 */
public final class LeaderView implements LedJournal {
    /** What a read from disk costs besides its bytes. */
    private static final int READ_COST = 16 << 10;

    private final LeaderLog log;
    private final HistoryDeletions deletions;
    private final Replica replica;
    private final BacklogReads backlogReads;
    private final Executor engine;
    /** Only followers set their clocks, so this keeps step with the original, and any thread may read it. */
    private final JournalClock clock;

    public LeaderView(
            LeaderLog log,
            HistoryDeletions deletions,
            Replica replica,
            JournalClock clock,
            BacklogReads backlogReads,
            Executor engine) {
        this.log = log;
        this.deletions = deletions;
        this.replica = replica;
        this.backlogReads = backlogReads;
        this.engine = engine;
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
        return replica.state().nextOffset(pieceId);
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
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        engine.execute(() -> log.confirm(result));
        return result;
    }

    @Override
    public @Nullable ByteBuffer readFresh(long pieceId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return replica.readFresh(pieceId, offset, maxBytes, allocator);
    }

    @Override
    public boolean isFresh(long pieceId, long offset) {
        return replica.isFresh(pieceId, offset);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, Route route, long offset, int maxBytes) {
        long id = route.pieceId();
        int cost = READ_COST + (int) Math.min(Math.min(maxBytes, 1 << 30), retainedBytes(id));
        return backlogReads.fetch(
                topic.tenant(),
                cost,
                consumerAt(id, offset),
                () -> replica.read(new OffsetRange(id, offset, nextOffset(id)), maxBytes));
    }

    @Override
    public boolean isReadUrgent(long pieceId, long offset) {
        return backlogReads.hasEarned(consumerAt(pieceId, offset));
    }

    private BacklogReads.Consumer consumerAt(long pieceId, long offset) {
        return new BacklogReads.Consumer(
                pieceId,
                offset,
                () -> replica.state().partition(pieceId) instanceof Partition held ? held.bytesEver() : 0);
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(Topic topic, Route route, long offset, long timestamp) {
        return backlogReads.submit(
                topic.tenant(),
                READ_COST,
                () -> Optional.ofNullable(replica.firstBatchWithTimestamp(route.pieceId(), offset, timestamp)));
    }

    @Override
    public CompletableFuture<EpochEnd> findEpochEnd(Topic topic, Route route, int epoch) {
        long id = route.pieceId();
        // The end is read first, so that no batch before it can be of a later epoch than the partition shows.
        long end = nextOffset(id);
        Partition held = replica.state().partition(id);
        if (held == null || held.startOffset() >= end || epoch == route.clientEpoch(epoch())) {
            return CompletableFuture.completedFuture(new EpochEnd(epoch, end));
        }
        int last = held.lastEpoch();
        if (last <= epoch) {
            return CompletableFuture.completedFuture(new EpochEnd(last, end));
        }
        // Every busy partition's consumers ask just after a failover, when reads from disk are being held back.
        if (replica.freshBatchBeforeLaterEpoch(id, epoch) instanceof BatchInfo batch) {
            return CompletableFuture.completedFuture(
                    new EpochEnd(batch.epoch(), batch.baseOffset() + batch.recordCount()));
        }
        return backlogReads.submit(topic.tenant(), READ_COST, () -> searchEpochEnd(id, epoch));
    }

    private EpochEnd searchEpochEnd(long pieceId, int epoch) throws IOException {
        long end = nextOffset(pieceId);
        BatchInfo later = replica.firstBatchAfterEpoch(pieceId, epoch);
        long offset = Math.max(replica.startOffset(pieceId), later == null ? end : later.baseOffset());
        BatchInfo before = replica.firstBatchAfter(pieceId, offset - 1, Long.MIN_VALUE, 0);
        return new EpochEnd(before == null ? epoch : Math.min(epoch, before.epoch()), offset);
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, Route route, long startOffset) {
        return CompletableFuture.completedFuture(route.pieceId())
                .thenComposeAsync(id -> trimOnEngine(topic, id, startOffset), engine)
                .exceptionally(_ -> Outcome.UNAVAILABLE);
    }

    private CompletableFuture<Outcome> trimOnEngine(Topic topic, long pieceId, long offset) {
        if (replica.state().partition(pieceId) instanceof Partition held
                && held.piece().oldestRetained() != null
                && offset <= held.startOffset()) {
            return deletions.deleteBefore(held, offset);
        }
        TrimPoint point = TrimPoint.at(replica, pieceId, offset);
        return backlogReads
                .submit(topic.tenant(), READ_COST, () -> point.locate(replica))
                .thenComposeAsync(trim -> log.appendControl(new Payload.Trims(List.of(trim))), engine)
                // The entry does nothing if a seal came first.
                .thenApply(outcome ->
                        outcome == Outcome.OK && startOffset(pieceId) < offset ? Outcome.NOT_LEADER : outcome);
    }
}

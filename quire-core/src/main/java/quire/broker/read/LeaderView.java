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
import quire.broker.retention.TrimPoint;
import quire.model.CommittedBatch;
import quire.model.Headroom;
import quire.model.OffsetRange;
import quire.model.Payload;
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
    private final Replica replica;
    private final BacklogReads backlogReads;
    private final Executor engine;
    /** Only followers set their clocks, so this keeps step with the original, and any thread may read it. */
    private final JournalClock clock;

    public LeaderView(LeaderLog log, Replica replica, JournalClock clock, BacklogReads backlogReads, Executor engine) {
        this.log = log;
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
    public long nowMillis() {
        return clock.nowMillis();
    }

    @Override
    public long startOffset(long partitionId) {
        return replica.state().startOffset(partitionId);
    }

    @Override
    public int startEpoch(long partitionId) {
        Partition partition = replica.state().partition(partitionId);
        return partition == null || partition.isEmpty() ? epoch() : partition.startEpoch();
    }

    @Override
    public long nextOffset(long partitionId) {
        return replica.state().nextOffset(partitionId);
    }

    @Override
    public long retainedBytes(long partitionId) {
        Partition partition = replica.state().partition(partitionId);
        return partition == null ? 0 : partition.retainedBytes();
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
    public @Nullable ByteBuffer readFresh(
            long partitionId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return replica.readFresh(partitionId, offset, maxBytes, allocator);
    }

    @Override
    public boolean isFresh(long partitionId, long offset) {
        return replica.isFresh(partitionId, offset);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, int partition, long offset, int maxBytes) {
        long id = topic.partitionId(partition);
        int cost = READ_COST + (int) Math.min(Math.min(maxBytes, 1 << 30), retainedBytes(id));
        return backlogReads.fetch(
                topic.tenant(),
                cost,
                consumerAt(id, offset),
                () -> replica.read(new OffsetRange(id, offset, nextOffset(id)), maxBytes));
    }

    @Override
    public boolean isReadUrgent(long partitionId, long offset) {
        return backlogReads.hasEarned(consumerAt(partitionId, offset));
    }

    private BacklogReads.Consumer consumerAt(long partitionId, long offset) {
        return new BacklogReads.Consumer(
                partitionId,
                offset,
                () -> replica.state().partition(partitionId) instanceof Partition held ? held.bytesEver() : 0);
    }

    @Override
    public CompletableFuture<Optional<BatchInfo>> findTimestamp(
            Topic topic, int partition, long offset, long timestamp) {
        return backlogReads.submit(
                topic.tenant(),
                READ_COST,
                () -> Optional.ofNullable(
                        replica.firstBatchWithTimestamp(topic.partitionId(partition), offset, timestamp)));
    }

    @Override
    public CompletableFuture<EpochEnd> findEpochEnd(Topic topic, int partition, int epoch) {
        long id = topic.partitionId(partition);
        // The end is read first, so that no batch before it can be of a later epoch than the partition shows.
        long end = nextOffset(id);
        Partition held = replica.state().partition(id);
        if (held == null || held.startOffset() >= end || epoch == epoch()) {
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

    private EpochEnd searchEpochEnd(long partitionId, int epoch) throws IOException {
        long end = nextOffset(partitionId);
        BatchInfo later = replica.firstBatchAfterEpoch(partitionId, epoch);
        long offset = Math.max(replica.startOffset(partitionId), later == null ? end : later.baseOffset());
        BatchInfo before = replica.firstBatchAfter(partitionId, offset - 1, Long.MIN_VALUE, 0);
        return new EpochEnd(before == null ? epoch : Math.min(epoch, before.epoch()), offset);
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, int partition, long startOffset) {
        return CompletableFuture.supplyAsync(
                        () -> TrimPoint.at(replica, topic.partitionId(partition), startOffset), engine)
                .thenCompose(point -> backlogReads.submit(topic.tenant(), READ_COST, () -> point.locate(replica)))
                .thenComposeAsync(trim -> log.appendControl(new Payload.Trims(List.of(trim))), engine)
                .exceptionally(_ -> Outcome.UNAVAILABLE);
    }
}

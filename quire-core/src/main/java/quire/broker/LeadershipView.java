package quire.broker;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.model.CommittedBatch;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.model.Topic;
import quire.partition.Partition;
import quire.replication.JournalClock;
import quire.storage.BatchInfo;
import quire.storage.Replica;

/**
 * A {@link Leadership} as other threads see it. It reads the replica's committed state where it is called, the disk on
 * the reader threads, and goes to the engine thread for all else.
 */
final class LeadershipView implements LedJournal {
    /** What a read from disk costs besides its bytes. */
    private static final int READ_COST = 16 << 10;

    private final Leadership leadership;
    private final HostedJournal journal;
    private final Replica replica;
    private final NodeContext node;
    /** Only followers set their clocks, so this keeps step with the original, and any thread may read it. */
    private final JournalClock clock;

    LeadershipView(Leadership leadership, HostedJournal journal, JournalClock clock, NodeContext node) {
        this.leadership = leadership;
        this.journal = journal;
        this.replica = journal.replica();
        this.node = node;
        this.clock = clock.copy();
    }

    @Override
    public int epoch() {
        return leadership.epoch();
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
    public long nextOffset(long partitionId) {
        return replica.state().nextOffset(partitionId);
    }

    @Override
    public long retainedBytes(long partitionId) {
        Partition partition = replica.state().partition(partitionId);
        return partition == null ? 0 : partition.retainedBytes();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        node.host().engine().execute(() -> leadership.confirm(result));
        return result;
    }

    @Override
    public @Nullable ByteBuffer readFresh(
            long partitionId, long offset, int maxBytes, IntFunction<ByteBuffer> allocator) {
        return replica.readFresh(partitionId, offset, maxBytes, allocator);
    }

    @Override
    public CompletableFuture<List<CommittedBatch>> read(Topic topic, int partition, long offset, int maxBytes) {
        long id = topic.partitionId(partition);
        int cost = READ_COST + (int) Math.min(Math.min(maxBytes, 1 << 30), retainedBytes(id));
        return node.backlogReads()
                .fetch(
                        topic.tenant(),
                        cost,
                        consumerAt(id, offset),
                        () -> replica.read(new OffsetRange(id, offset, nextOffset(id)), maxBytes));
    }

    @Override
    public boolean isReadUrgent(long partitionId, long offset) {
        return node.backlogReads().hasEarned(consumerAt(partitionId, offset));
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
        return node.backlogReads()
                .submit(
                        topic.tenant(),
                        READ_COST,
                        () -> Optional.ofNullable(
                                replica.firstBatchWithTimestamp(topic.partitionId(partition), offset, timestamp)));
    }

    @Override
    public CompletableFuture<Outcome> trim(Topic topic, int partition, long startOffset) {
        return CompletableFuture.supplyAsync(
                        () -> journal.retention().cutAt(topic.partitionId(partition), startOffset),
                        node.host().engine())
                .thenCompose(cut -> node.backlogReads().submit(topic.tenant(), READ_COST, () -> cut.locate(replica)))
                .thenComposeAsync(
                        trim -> leadership.appendControl(new Payload.Trims(List.of(trim))),
                        node.host().engine())
                .exceptionally(_ -> Outcome.UNAVAILABLE);
    }
}

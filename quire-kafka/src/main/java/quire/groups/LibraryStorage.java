package quire.groups;

import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.common.runtime.Serializer;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import quire.model.Catalog;
import quire.model.Topic;

/**
 * The library's storage hooks. It names shards only by number, and acts on elections later, on its own thread. So
 * each election's log waits in a queue until the library loads it: what an earlier state writes can't reach a later log.
 */
final class LibraryStorage
        implements PartitionWriter, CoordinatorLoader<CoordinatorRecord>, Serializer<CoordinatorRecord> {
    /** The library keeps a buffer of this size for each shard. A larger write still becomes one batch. */
    private static final LogConfig SMALL_BATCHES =
            new LogConfig(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, 32 << 10));

    private final Catalog catalog;
    private final Topic topic;
    private final Map<Integer, Queue<ShardLog>> offered = new ConcurrentHashMap<>();
    private final Map<Integer, ShardLog> loaded = new ConcurrentHashMap<>();

    LibraryStorage(Catalog catalog, Topic topic) {
        this.catalog = catalog;
        this.topic = topic;
    }

    /** Exactly one election must follow. */
    void offer(int shard, ShardLog log) {
        offered.computeIfAbsent(shard, _ -> new ConcurrentLinkedQueue<>()).add(log);
    }

    /** For the library's thread, just before it loads the shard. */
    ShardLog nextToLoad(int shard) {
        return Objects.requireNonNull(offered.get(shard)).element();
    }

    /**
     * Done before it returns, from memory. The library would take the late end of an abandoned load for the end of the
     * next one, and serve a half-read shard.
     */
    @Override
    public CompletableFuture<LoadSummary> load(TopicPartition shard, CoordinatorPlayback<CoordinatorRecord> state) {
        ShardLog log = Objects.requireNonNull(offered.get(shard.partition())).remove();
        loaded.put(shard.partition(), log);
        try {
            log.live().retain((key, value) -> replay(key, value, log.tenants(), state));
        } catch (RuntimeException e) {
            log.fail();
            return CompletableFuture.failedFuture(e);
        }
        state.updateLastWrittenOffset(ShardLog.LOADED_POSITION);
        state.updateLastCommittedOffset(ShardLog.LOADED_POSITION);
        return CompletableFuture.completedFuture(null);
    }

    /** Leaves out deleted tenants' groups, and offsets of topics that were deleted while nobody coordinated the shard. */
    private boolean replay(
            byte[] key, byte[] value, ShardTenants tenants, CoordinatorPlayback<CoordinatorRecord> state) {
        if (!tenants.accepts(RecordFormat.groupOf(key), RecordFormat.tenantIdOf(value))) {
            return false;
        }
        CoordinatorRecord record = RecordFormat.read(key, value);
        if (record.value().message() instanceof OffsetCommitValue offset
                && catalog.isDeleted(offset.topicId().getLeastSignificantBits())) {
            return false;
        }
        state.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
        return true;
    }

    @Override
    public byte[] serializeKey(CoordinatorRecord record) {
        return RecordFormat.keyOf(record);
    }

    @Override
    public byte @Nullable [] serializeValue(CoordinatorRecord record) {
        if (record.value() == null) {
            return null;
        }
        String groupId = RecordFormat.groupOf(serializeKey(record));
        ShardLog log = Objects.requireNonNull(loaded.get(Shards.shardOf(groupId, topic)));
        return RecordFormat.valueOf(record, log.tenants().stampFor(groupId));
    }

    @Override
    public void registerListener(TopicPartition shard, Listener listener) {
        logOf(shard).activate(position -> {
            try {
                listener.onHighWatermarkUpdated(shard, position);
            } catch (NotCoordinatorException _) {
                // The library has shut down, and has failed whatever waited for this write.
            }
        });
    }

    @Override
    public void deregisterListener(TopicPartition shard, Listener listener) {
        loaded.remove(shard.partition());
    }

    @Override
    public LogConfig config(TopicPartition shard) {
        return SMALL_BATCHES;
    }

    @Override
    public long append(TopicPartition shard, VerificationGuard guard, MemoryRecords records, short transactionVersion) {
        return logOf(shard).append(records);
    }

    @Override
    public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
            TopicPartition shard, String transactionalId, long producerId, short producerEpoch, int apiVersion) {
        throw new UnsupportedOperationException("transactional commits are not advertised");
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition shard, long deleteBeforeOffset) {
        throw new UnsupportedOperationException("only Kafka's share coordinator trims its own log");
    }

    private ShardLog logOf(TopicPartition shard) {
        return Objects.requireNonNull(loaded.get(shard.partition()));
    }

    @Override
    public void close() {
        offered.clear();
    }
}

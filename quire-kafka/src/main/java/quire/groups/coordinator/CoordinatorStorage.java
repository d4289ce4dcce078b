package quire.groups.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoader;
import org.apache.kafka.coordinator.common.runtime.CoordinatorPlayback;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.PartitionWriter;
import org.apache.kafka.coordinator.common.runtime.Serializer;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import quire.groups.log.RecordKeys;
import quire.groups.scheduling.FairScheduler;
import quire.model.metadata.Topic;

/** The library's storage hooks, which name shards only by number. For the scheduler's thread. */
final class CoordinatorStorage
        implements PartitionWriter, CoordinatorLoader<CoordinatorRecord>, Serializer<CoordinatorRecord> {
    /** The library keeps a buffer of this size for each shard. A larger write still becomes one batch. */
    static final int BUFFER_BYTES = 8 << 10;

    private static final LogConfig SMALL_BATCHES =
            new LogConfig(Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, BUFFER_BYTES));

    private record Hosted(HostedShard shard, ShardLoader loader) {}

    private final Topic topic;
    private final FairScheduler scheduler;
    private final Map<Integer, Hosted> byNumber = new HashMap<>();

    CoordinatorStorage(Topic topic, FairScheduler scheduler) {
        this.topic = topic;
        this.scheduler = scheduler;
    }

    void add(HostedShard shard, ShardLoader loader) {
        byNumber.put(shard.partition.partition(), new Hosted(shard, loader));
    }

    void remove(HostedShard shard) {
        byNumber.remove(shard.partition.partition());
    }

    HostedShard shard(int number) {
        return Objects.requireNonNull(byNumber.get(number)).shard;
    }

    @Override
    public CompletableFuture<LoadSummary> load(TopicPartition shard, CoordinatorPlayback<CoordinatorRecord> state) {
        return Objects.requireNonNull(byNumber.get(shard.partition()))
                .loader
                .replayInto(state)
                .thenApply(_ -> null);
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
        String groupId = RecordKeys.groupOf(serializeKey(record));
        return RecordFormat.valueOf(
                record, shard(Shards.shardOf(groupId, topic)).tenants.stampFor(groupId));
    }

    @Override
    public void registerListener(TopicPartition shard, Listener listener) {
        shard(shard.partition()).log.listen(position -> {
            try {
                listener.onHighWatermarkUpdated(shard, position);
            } catch (NotCoordinatorException _) {
                // The library has shut down, and has failed whatever waited for this write.
            }
        });
    }

    @Override
    public void deregisterListener(TopicPartition shard, Listener listener) {
        shard(shard.partition()).log.listen(_ -> {});
    }

    @Override
    public LogConfig config(TopicPartition shard) {
        return SMALL_BATCHES;
    }

    @Override
    public long append(TopicPartition shard, VerificationGuard guard, MemoryRecords records, short transactionVersion) {
        Runnable settled = scheduler.chargeWrite(records.sizeInBytes());
        try {
            return shard(shard.partition()).append(records, settled);
        } catch (RuntimeException e) {
            settled.run();
            throw e;
        }
    }

    @Override
    public CompletableFuture<VerificationGuard> maybeStartTransactionVerification(
            TopicPartition shard, String transactionalId, long producerId, short producerEpoch, int apiVersion) {
        throw new UnsupportedOperationException(
                "the library is given a transaction's offsets only once that has committed");
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition shard, long deleteBeforeOffset) {
        throw new UnsupportedOperationException("only Kafka's share coordinator trims its own log");
    }

    @Override
    public void close() {}
}

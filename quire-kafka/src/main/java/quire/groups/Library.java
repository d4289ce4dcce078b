package quire.groups;

import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG;

import com.yammer.metrics.core.MetricsRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorBackgroundThreadPoolExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntimeMetricsImpl;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShardBuilder;
import org.apache.kafka.coordinator.common.runtime.MultiThreadedEventProcessor;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import org.apache.kafka.server.util.timer.Timer;
import quire.kafka.RequestContext;

/** Assembles and configures Kafka's group coordinator. */
final class Library {
    private static final int HEARTBEAT_MILLIS = 3000;
    private static final ListenerName LISTENER = new ListenerName("CLIENTS");
    private static final Map<String, Object> SETTINGS = Map.of(
            // With these three, a group's first member gets its partitions in the answer to its first request.
            GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
            0,
            CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG,
            false,
            CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG,
            200,
            CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG,
            HEARTBEAT_MILLIS,
            CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG,
            HEARTBEAT_MILLIS);

    private Library() {}

    /** @param expiryCheckInterval how often each shard looks for offsets that have expired */
    static GroupCoordinator start(int shardCount, LibraryStorage storage, Duration expiryCheckInterval) {
        Map<String, Object> settings = new HashMap<>(SETTINGS);
        settings.put(OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG, expiryCheckInterval.toMillis());
        GroupCoordinatorConfig config = GroupCoordinatorConfig.fromProps(settings);
        var groupConfigs = new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of()));
        // Private registries: the default one is shared by the JVM and starts JMX.
        Metrics metrics = new Metrics();
        var runtimeMetrics = new CoordinatorRuntimeMetricsImpl(metrics, "groups", true);
        var groupMetrics = new GroupCoordinatorMetrics(new MetricsRegistry(), metrics);
        Time time = ElapsedTime.ofProcess();
        Timer timer = new SystemTimerReaper("quire-groups-clock", new SystemTimer("quire-groups-timer"));
        LogContext logs = new LogContext();
        var runtime = new CoordinatorRuntime.Builder<GroupCoordinatorShard, CoordinatorRecord>()
                .withLogContext(logs)
                .withTime(time)
                .withTimer(timer)
                // The broker keeps appends in order only if they come from one thread.
                .withEventProcessor(
                        new MultiThreadedEventProcessor(logs, "quire-groups-events-", 1, time, runtimeMetrics))
                .withExecutorService(
                        new CoordinatorBackgroundThreadPoolExecutor("quire-groups-patterns-", 1, time, runtimeMetrics))
                .withCoordinatorShardBuilderSupplier(() -> new ShardBuilder(config, groupConfigs, storage))
                .withLoader(storage)
                .withPartitionWriter(storage)
                .withSerializer(storage)
                .withCompression(Compression.NONE)
                .withAppendLingerMs(config.appendLingerMs())
                .withWriteTimeout(Duration.ofMillis(config.offsetCommitTimeoutMs()))
                .withCachedBufferMaxBytesSupplier(config::cachedBufferMaxBytes)
                .withCoordinatorRuntimeMetrics(runtimeMetrics)
                .withCoordinatorMetrics(groupMetrics)
                .build();
        GroupCoordinator library = GroupCoordinatorServices.over(
                runtime, config, groupConfigs, groupMetrics, new NoShareGroups(), timer, time);
        library.startup(() -> shardCount);
        return library;
    }

    /** The library reads only the header, the address and the principal. */
    static AuthorizableRequestContext caller(RequestContext context) {
        return new org.apache.kafka.common.requests.RequestContext(
                context.header(),
                "",
                context.client().getAddress(),
                context.principal(),
                LISTENER,
                SecurityProtocol.PLAINTEXT,
                ClientInformation.EMPTY,
                false);
    }

    /** Gives a shard its journal's time, so that the times in its records mean the same to every later coordinator. */
    private static final class ShardBuilder extends GroupCoordinatorShard.Builder {
        private final LibraryStorage storage;
        private int shard;

        ShardBuilder(GroupCoordinatorConfig config, GroupConfigManager groupConfigs, LibraryStorage storage) {
            super(config, groupConfigs);
            this.storage = storage;
        }

        @Override
        public CoordinatorShardBuilder<GroupCoordinatorShard, CoordinatorRecord> withTopicPartition(
                TopicPartition partition) {
            shard = partition.partition();
            return super.withTopicPartition(partition);
        }

        @Override
        public GroupCoordinatorShard build() {
            withTime(storage.nextToLoad(shard).time());
            withAuthorizerPlugin(Optional.of(Plugin.wrapInstance(new TopicVisibility(), null, "authorizer")));
            return super.build();
        }
    }

    private static final class NoShareGroups implements PartitionMetadataClient {
        @Override
        public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
                Set<TopicPartition> partitions) {
            throw new UnsupportedOperationException("share groups are not advertised");
        }

        @Override
        public void close() {}
    }
}

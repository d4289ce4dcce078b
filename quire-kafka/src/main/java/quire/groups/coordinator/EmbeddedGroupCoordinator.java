package quire.groups.coordinator;

import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_SESSION_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG;

import com.yammer.metrics.core.MetricsRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntimeMetricsImpl;
import org.apache.kafka.coordinator.common.runtime.CoordinatorShardBuilder;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorServices;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import org.apache.kafka.server.util.timer.Timer;
import quire.groups.limits.RequestLimits;
import quire.groups.scheduling.FairScheduler;
import quire.groups.scheduling.PatternMatcher;
import quire.kafka.GroupDefaults;
import quire.kafka.RequestContext;
import quire.model.metadata.Catalog;
import quire.model.metadata.Quota;
import quire.model.metadata.Topic;

/** Kafka's group coordinator, assembled and configured. Only the scheduler's thread may ask it about a shard. */
public record EmbeddedGroupCoordinator(
        GroupCoordinator service,
        CoordinatorRuntime<GroupCoordinatorShard, CoordinatorRecord> runtime,
        FairScheduler scheduler,
        PatternMatcher matcher,
        Timer timer,
        CoordinatorStorage storage,
        RecentWriters writers) {
    private static final ListenerName LISTENER = new ListenerName("CLIENTS");
    private static final Map<String, Object> SETTINGS = Map.of(
            GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNORS_CONFIG,
            CheckedUniformAssignor.class.getName() + ",range",
            GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
            GroupDefaults.INITIAL_REBALANCE_DELAY_MILLIS,
            CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG,
            GroupDefaults.OFFLOADS_ASSIGNOR,
            CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG,
            GroupDefaults.ASSIGNMENT_INTERVAL_MILLIS,
            CONSUMER_GROUP_SESSION_TIMEOUT_MS_CONFIG,
            GroupDefaults.SESSION_TIMEOUT_MILLIS,
            CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG,
            GroupDefaults.CONSUMER_HEARTBEAT_MILLIS,
            CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG,
            GroupDefaults.CONSUMER_HEARTBEAT_MILLIS);

    private static final Map<String, Object> SHARE_SETTINGS = Map.of(
            GroupCoordinatorConfig.SHARE_GROUP_ASSIGNORS_CONFIG, QueueAssignor.class.getName(),
            GroupCoordinatorConfig.SHARE_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG, GroupDefaults.OFFLOADS_ASSIGNOR,
            GroupCoordinatorConfig.SHARE_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG, GroupDefaults.ASSIGNMENT_INTERVAL_MILLIS,
            GroupCoordinatorConfig.SHARE_GROUP_SESSION_TIMEOUT_MS_CONFIG, GroupDefaults.SESSION_TIMEOUT_MILLIS,
            GroupCoordinatorConfig.SHARE_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG, GroupDefaults.SHARE_HEARTBEAT_MILLIS,
            GroupCoordinatorConfig.SHARE_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, GroupDefaults.SHARE_HEARTBEAT_MILLIS,
            // The library allows no more members, and no earlier retry of a start that a failover has cut short.
            GroupCoordinatorConfig.SHARE_GROUP_MAX_SIZE_CONFIG, 1000,
            GroupCoordinatorConfig.SHARE_GROUP_INITIALIZE_RETRY_INTERVAL_MS_CONFIG,
                    GroupCoordinatorConfig.OFFSET_COMMIT_TIMEOUT_MS_DEFAULT);

    /** @param expiryCheckInterval how often each shard looks for offsets that have expired */
    public static EmbeddedGroupCoordinator start(Topic shards, Catalog catalog, Duration expiryCheckInterval) {
        var scheduler = new FairScheduler(tenant -> logBytesPerSecond(catalog, tenant));
        var storage = new CoordinatorStorage(shards, scheduler);
        Map<String, Object> settings = new HashMap<>(SETTINGS);
        settings.putAll(SHARE_SETTINGS);
        settings.put(OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG, expiryCheckInterval.toMillis());
        GroupCoordinatorConfig config = GroupCoordinatorConfig.fromProps(settings);
        var groupConfigs = new CatalogGroupConfigs(config, catalog);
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
                .withEventProcessor(scheduler)
                // Required, but never used, so it never starts a thread.
                .withExecutorService(Executors.newCachedThreadPool())
                .withCoordinatorShardBuilderSupplier(() -> new ShardBuilder(config, groupConfigs, storage))
                .withLoader(storage)
                .withPartitionWriter(storage)
                .withSerializer(storage)
                .withCompression(Compression.NONE)
                // Each write is a batch of its own, so it is charged to its tenant, and fails nobody else's.
                .withAppendLingerMs(OptionalInt.of(0))
                .withWriteTimeout(Duration.ofMillis(config.offsetCommitTimeoutMs()))
                .withCachedBufferMaxBytesSupplier(() -> CoordinatorStorage.BUFFER_BYTES)
                .withCoordinatorRuntimeMetrics(runtimeMetrics)
                .withCoordinatorMetrics(groupMetrics)
                .build();
        GroupCoordinator library = GroupCoordinatorServices.over(
                runtime, config, groupConfigs, groupMetrics, new UnusedOffsetClient(), timer, time);
        library.startup(shards::partitionCount);
        scheduler.start();
        return new EmbeddedGroupCoordinator(
                library, runtime, scheduler, new PatternMatcher(), timer, storage, new RecentWriters());
    }

    /** A tenant's groups may write an eighth as much as its producers, but never so little that they can't work. */
    private static long logBytesPerSecond(Catalog catalog, String tenant) {
        long bytesIn = catalog.tenants().limit(tenant, Quota.BYTES_IN);
        return bytesIn == Quota.UNLIMITED ? bytesIn : Math.max(bytesIn, Quota.BYTES_IN.builtIn()) / 8;
    }

    void load(HostedShard shard, ShardLoader loader) {
        storage.add(shard, loader);
        // The library forgets a shard's epoch on resigning, so any will do.
        service.onElection(shard.partition.partition(), 0);
    }

    /** Done before it returns, so nothing that this loading of the shard writes can reach a later one's log. */
    void unload(HostedShard shard) {
        service.onResignation(shard.partition.partition(), OptionalInt.empty());
        scheduler.runEvents();
        storage.remove(shard);
    }

    /** The library reads only the header, the address and the principal. */
    public static AuthorizableRequestContext caller(RequestContext context) {
        RequestHeader header = context.header();
        String clientId = RequestLimits.shortClientId(header.clientId());
        return new org.apache.kafka.common.requests.RequestContext(
                new RequestHeader(header.apiKey(), header.apiVersion(), clientId, header.correlationId()),
                "",
                context.client().getAddress(),
                context.principal(),
                LISTENER,
                SecurityProtocol.PLAINTEXT,
                ClientInformation.EMPTY,
                false);
    }

    /** Gives a shard its journal's time, and timers and background tasks that know their tenants. */
    private static final class ShardBuilder extends GroupCoordinatorShard.Builder {
        private final CoordinatorStorage storage;
        private int shard;

        ShardBuilder(GroupCoordinatorConfig config, GroupConfigManager groupConfigs, CoordinatorStorage storage) {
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
            HostedShard hosted = storage.shard(shard);
            withTime(new ElapsedTime(hosted.log::nowMillis));
            withTimer(hosted.timers);
            withExecutor(hosted.patterns);
            withAuthorizerPlugin(Optional.empty());
            GroupCoordinatorShard built = super.build();
            hosted.attach(built);
            return built;
        }
    }

    private static final class UnusedOffsetClient implements PartitionMetadataClient {
        @Override
        public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
                Set<TopicPartition> partitions) {
            throw new UnsupportedOperationException("queues' leaders work out their own lag");
        }

        @Override
        public void close() {}
    }
}

package quire.groups;

import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_BACKGROUND_THREADS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_COORDINATOR_NUM_THREADS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG;

import com.yammer.metrics.core.MetricsRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntimeMetricsImpl;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.SystemTimerReaper;
import quire.kafka.RequestContext;

/** Assembles and configures Kafka's group coordinator. */
final class Library {
    private static final int HEARTBEAT_MILLIS = 3000;
    private static final ListenerName LISTENER = new ListenerName("CLIENTS");
    private static final Map<String, Object> SETTINGS = Map.of(
            // The broker keeps appends in order only if they come from one thread.
            GROUP_COORDINATOR_NUM_THREADS_CONFIG, 1,
            GROUP_COORDINATOR_NUM_BACKGROUND_THREADS_CONFIG, 1,
            // With these three, a group's first member gets its partitions in the answer to its first request.
            GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG, 0,
            CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG, false,
            CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG, 200,
            CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG, HEARTBEAT_MILLIS,
            CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, HEARTBEAT_MILLIS);

    private Library() {}

    static GroupCoordinator start(int nodeId, int shardCount, LibraryStorage storage) {
        GroupCoordinatorConfig config = GroupCoordinatorConfig.fromProps(SETTINGS);
        // Private registries: the default one is shared by the JVM and starts JMX.
        Metrics metrics = new Metrics();
        GroupCoordinator library = new GroupCoordinatorService.Builder(nodeId, config)
                .withWriter(storage)
                .withLoader(storage)
                .withTime(Time.SYSTEM)
                .withTimer(new SystemTimerReaper("quire-groups-clock", new SystemTimer("quire-groups-timer")))
                .withCoordinatorRuntimeMetrics(new CoordinatorRuntimeMetricsImpl(metrics, "groups", true))
                .withGroupCoordinatorMetrics(new GroupCoordinatorMetrics(new MetricsRegistry(), metrics))
                .withGroupConfigManager(new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of())))
                .withPersister(new NoOpStatePersister())
                .withAuthorizerPlugin(Optional.of(Plugin.wrapInstance(new TopicVisibility(), null, "authorizer")))
                .withPartitionMetadataClient(new NoShareGroups())
                .build();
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

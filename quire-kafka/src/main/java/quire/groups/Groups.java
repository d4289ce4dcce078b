package quire.groups;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import quire.broker.Broker;
import quire.kafka.ApiHandler;
import quire.kafka.cluster.Directory;

/** A node's share of the consumer groups. It starts no thread until some client in the cluster has used a group. */
public final class Groups implements AutoCloseable {
    static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMinutes(10);

    private final Coordinator coordinator;
    private final List<ApiHandler> handlers;

    private Groups(Broker broker, Duration expiryCheckInterval) {
        coordinator = new Coordinator(broker, expiryCheckInterval);
        handlers = Stream.of(
                        List.of(
                                new FindCoordinatorApi(broker).handler(),
                                new OffsetCommitApi(broker, coordinator).handler(),
                                new OffsetFetchApi(broker, coordinator).handler(),
                                new OffsetDeleteApi(broker, coordinator).handler()),
                        new MembershipApis(coordinator).handlers(),
                        new GroupAdminApis(coordinator, new ShardCoverage(new Directory(broker))).handlers())
                .flatMap(List::stream)
                .toList();
    }

    public static Groups start(Broker broker) {
        return start(broker, EXPIRY_CHECK_INTERVAL);
    }

    static Groups start(Broker broker, Duration expiryCheckInterval) {
        Groups groups = new Groups(broker, expiryCheckInterval);
        groups.coordinator.start();
        return groups;
    }

    public List<ApiHandler> handlers() {
        return handlers;
    }

    @Override
    public void close() {
        coordinator.close();
    }
}

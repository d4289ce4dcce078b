package quire.kafka.api.admin;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.controller.admin.AdminCallers;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.CatalogWeight;
import quire.model.metadata.ClusterState;
import quire.model.metadata.PartitionLimits;
import quire.model.metadata.Topic;

/** What the controller would say to one request's commands, each after those before it. The metadata must have been synced. */
final class DryRun {
    private final ClusterState cluster;
    private final Catalog catalog;
    private final CatalogRoom heap;
    private final Map<String, Long> partitionsByTenant = new HashMap<>();
    private PartitionLimits.Counts counts;

    DryRun(ClusterState cluster) {
        this.cluster = cluster;
        this.catalog = cluster.catalog();
        this.heap = new CatalogRoom(catalog, cluster.topology());
        this.counts = PartitionLimits.Counts.of(catalog);
    }

    List<AdminResult> judge(List<AdminCommand> commands) {
        int most = AdminCallers.mostCommandsAtOnce(AdminCallers.of(commands, catalog), catalog.tenants());
        return commands.size() > most
                ? Collections.nCopies(commands.size(), AdminCallers.tooMany(most))
                : commands.stream().map(this::judge).toList();
    }

    private AdminResult judge(AdminCommand command) {
        return switch (command) {
            case AdminCommand.CreateTopic create ->
                add(
                        create.name(),
                        0,
                        create.partitions(),
                        CatalogWeight.ofTopic(create.name(), create.partitions(), create.settings()));
            case AdminCommand.GrowTopic(long number, int partitions) ->
                catalog.topic(number) instanceof Topic topic
                        ? add(
                                topic.name(),
                                topic.partitionCount(),
                                partitions,
                                CatalogWeight.ofPartitions(partitions - topic.partitionCount()))
                        : AdminResult.refused(AdminResult.Code.NOT_FOUND, "the topic doesn't exist");
            default -> AdminResult.OK;
        };
    }

    private AdminResult add(String topic, int had, int wanted, long weight) {
        AdminResult result = PartitionLimits.check(
                topic, had, wanted, counts, this::partitionsOf, catalog.tenants(), cluster.topology());
        if (result.isOk() && !heap.tryTake(weight)) {
            return CatalogRoom.FULL;
        }
        if (result.isOk()) {
            counts = counts.afterGrowth(had, wanted);
            partitionsByTenant.computeIfPresent(Topic.tenantOf(topic), (_, count) -> count + wanted - had);
        }
        return result;
    }

    private long partitionsOf(String tenant) {
        return partitionsByTenant.computeIfAbsent(
                tenant,
                _ -> catalog.topicsOf(tenant).stream()
                        .mapToLong(Topic::partitionCount)
                        .sum());
    }
}

package quire.http.inventory;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.http.NodeView;
import quire.http.admin.NodeSurvey;
import quire.kafka.Caller;
import quire.model.metadata.Catalog;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/**
 * What one caller may see, under the names that it uses.
 *
 * @param hasAllNames false if some journal has no leader or didn't answer, so that groups may be missing
 * @param complete false then too, and if a partition is moving, so that numbers may be too low
 */
public record Inventory(
        List<TopicRow> topics, List<GroupRow> groups, List<QueueRow> queues, boolean hasAllNames, boolean complete) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    public interface Row {
        String name();

        /** Those that it reads. */
        default List<String> topics() {
            return List.of();
        }
    }

    /** @param messages counts offsets, so also those that compaction has emptied, and transactions' markers */
    public record TopicRow(String name, int partitions, long messages, long bytes) implements Row {}

    /**
     * @param lag in the topics that its members subscribe to, and wherever it has committed
     * @param committedLag the part of that in partitions where it has committed, since some groups never do
     */
    public record GroupRow(
            String name, String state, String protocol, int members, long lag, long committedLag, List<String> topics)
            implements Row {}

    /**
     * A share group, or an SQS queue, which has no workers that a node knows of.
     *
     * @param hasHiddenTopics whether the figures leave out topics that the caller may not describe
     */
    public record QueueRow(
            String name,
            int workers,
            long waiting,
            long inFlight,
            long delayed,
            long dying,
            long dead,
            long parked,
            long unexamined,
            List<String> topics,
            boolean hasHiddenTopics,
            boolean sqs)
            implements Row {}

    public record TenantRow(String name, long topicCount, long partitions, long bytes, long groups, long lag)
            implements Row {
        TenantRow plus(TenantRow other) {
            return new TenantRow(
                    name,
                    topicCount + other.topicCount,
                    partitions + other.partitions,
                    bytes + other.bytes,
                    groups + other.groups,
                    lag + other.lag);
        }
    }

    /** Blocks while it asks all nodes. The tenant is null for all. */
    public static Inventory take(NodeView node, @Nullable String tenant, Caller caller) {
        Catalog catalog = node.syncedCatalog();
        var shares = new NodeSurvey(node, PATIENCE)
                .askAll(() -> InventoryShare.of(node, tenant), other -> other.inventory(tenant));
        return new InventoryJoin(catalog, caller, shares.values())
                .inventory(tenant, node.broker().cluster().topology().journals().size());
    }

    /** For an inventory with full names. */
    public List<TenantRow> tenants(Tenants known) {
        // Such a group only remembers which dead letters have been redriven. Nobody is behind with the others.
        Set<String> redrives =
                queues.stream().map(queue -> queue.name + "-redrive").collect(Collectors.toSet());
        return List.copyOf(Stream.of(
                        known.all().stream()
                                .filter(each -> !each.name().equals(Tenant.DEFAULTS))
                                .map(each -> new TenantRow(each.name(), 0, 0, 0, 0, 0)),
                        topics.stream()
                                .map(each ->
                                        new TenantRow(Topic.tenantOf(each.name), 1, each.partitions, each.bytes, 0, 0)),
                        groups.stream()
                                .map(each -> new TenantRow(
                                        Topic.tenantOf(each.name),
                                        0,
                                        0,
                                        0,
                                        1,
                                        redrives.contains(each.name) ? 0 : each.committedLag)),
                        queues.stream().map(each -> new TenantRow(Topic.tenantOf(each.name), 0, 0, 0, 1, each.waiting)))
                .flatMap(rows -> rows)
                .collect(Collectors.toMap(TenantRow::name, row -> row, TenantRow::plus))
                .values());
    }
}

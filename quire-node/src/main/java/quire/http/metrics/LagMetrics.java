package quire.http.metrics;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import quire.http.NodeView;
import quire.http.inventory.Inventory;
import quire.http.inventory.SharedAnswer;
import quire.model.metadata.ClusterState;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Tenants;

/** The groups and queues that are furthest behind, and the tenants that store most. One node speaks for the cluster. */
final class LagMetrics {
    private static final int SHOWN = 20;
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration OLDEST = Duration.ofMinutes(5);

    private LagMetrics() {}

    static void write(NodeView node, SharedAnswer<Inventory> inventory, Scrape out) {
        ClusterState cluster = node.broker().cluster();
        // The last, since the first are usually the controllers.
        int speaker = cluster.topology().nodes().values().stream()
                .filter(NodeInfo::isRunning)
                .mapToInt(NodeInfo::id)
                .max()
                .orElse(-1);
        if (speaker == node.broker().nodeId()) {
            inventory
                    .getWithin(PATIENCE, OLDEST)
                    .ifPresent(answer -> write(answer, cluster.catalog().tenants(), out));
        }
    }

    private static void write(SharedAnswer.Timed<Inventory> answer, Tenants tenants, Scrape out) {
        Inventory all = answer.value();
        out.gauge(
                "quire.lag.age.seconds",
                answer.age().toMillis() / 1e3,
                "How long ago lags and tenants' sizes were measured.");
        out.flag(
                "quire.lag.complete",
                all.complete(),
                "0 if the last measurement of lag missed some partitions or groups.");
        out.gauge(
                "quire.cluster.lag.messages",
                all.groups().stream()
                        .mapToLong(Inventory.GroupRow::committedLag)
                        .sum(),
                "The lag of all consumer groups together.");
        out.gauge(
                "quire.cluster.waiting.messages",
                all.queues().stream().mapToLong(Inventory.QueueRow::waiting).sum(),
                "Waiting in all queues together, with those that are unexamined.");
        largest(all.groups(), Inventory.GroupRow::committedLag)
                .forEach(row -> out.gauge(
                        "quire.group.lag.messages",
                        row.committedLag(),
                        "Retained and not committed, for the 20 groups that lag most.",
                        "group",
                        row.name()));
        largest(all.queues(), Inventory.QueueRow::waiting)
                .forEach(row -> out.gauge(
                        "quire.queue.waiting.messages",
                        row.waiting(),
                        "Ready for a worker or unexamined, for the 20 share groups or SQS queues with the most.",
                        "group",
                        row.name()));
        largest(all.queues(), Inventory.QueueRow::unexamined)
                .forEach(row -> out.gauge(
                        "quire.queue.unexamined.messages",
                        row.unexamined(),
                        "Counted as waiting, though their timestamps may lie ahead, for the 20 share groups with the most.",
                        "group",
                        row.name()));
        largest(all.queues(), Inventory.QueueRow::parked)
                .forEach(row -> out.gauge(
                        "quire.queue.parked.messages",
                        row.parked(),
                        "Kept for a redrive after their last delivery, for the 20 share groups with the most.",
                        "group",
                        row.name()));
        largest(all.tenants(tenants), Inventory.TenantRow::bytes)
                .forEach(row -> out.gauge(
                        "quire.tenant.stored.bytes",
                        row.bytes(),
                        "Without replicas, for the 20 tenants that store most.",
                        "tenant",
                        row.name()));
    }

    private static <R> Stream<R> largest(List<R> rows, ToLongFunction<R> size) {
        return rows.stream()
                .filter(row -> size.applyAsLong(row) > 0)
                .sorted(Comparator.comparingLong(size).reversed())
                .limit(SHOWN);
    }
}

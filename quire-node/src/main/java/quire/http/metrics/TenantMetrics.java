package quire.http.metrics;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import quire.http.ApiException;
import quire.http.Response;
import quire.http.inventory.Inventory;
import quire.http.inventory.TenantInventories;
import quire.kafka.Caller;
import quire.kafka.net.share.ReplyMemory;
import quire.model.metadata.Topic;

/** What {@code /api/metrics} says to one tenant, under the names that its login uses. */
public final class TenantMetrics {
    private static final int SERIES_PER_GROUP = 3;
    private static final int SERIES_PER_QUEUE = 8;

    /** Without the name of its group or queue. */
    private static final int LINE_BYTES = 72;

    /** While it is being built, a series takes about as much of the heap as this much text does. */
    private static final int REGISTRY_BYTES = 256;

    /** All the scrapes that a node serves at once can be built at this size. */
    private static final long SMALL_BYTES = ReplyMemory.LARGEST_BYTES / 32;

    private final Scrape out = new Scrape();
    private final String tenant;
    private final Caller caller;

    private TenantMetrics(String tenant, Caller caller) {
        this.tenant = tenant;
        this.caller = caller;
    }

    /** @param makeRoom is run before a large answer is built */
    public static Response scrape(TenantInventories.Aged figures, String tenant, Caller caller, Runnable makeRoom) {
        var metrics = new TenantMetrics(tenant, caller);
        Inventory inventory = figures.inventory();
        List<Inventory.GroupRow> groups = metrics.visible(inventory.groups()).toList();
        List<Inventory.QueueRow> queues = metrics.visible(inventory.queues()).toList();
        long bytes = SERIES_PER_GROUP * lineBytesOf(groups) + SERIES_PER_QUEUE * lineBytesOf(queues);
        if (bytes > ReplyMemory.LARGEST_BYTES) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "the metrics would have %d bytes, and an answer may have %d; use fewer groups and queues, or shorter names"
                            .formatted(bytes, ReplyMemory.LARGEST_BYTES));
        }
        long series = (long) SERIES_PER_GROUP * groups.size() + (long) SERIES_PER_QUEUE * queues.size();
        if (bytes + REGISTRY_BYTES * series > SMALL_BYTES) {
            makeRoom.run();
        }
        metrics.out.gauge("quire.own.age.seconds", figures.age().toMillis() / 1e3, "How old these figures are.");
        metrics.out.flag(
                "quire.own.complete",
                inventory.complete(),
                "0 while a failover or a move may have left series out, or made them too low.");
        groups.forEach(metrics::group);
        queues.forEach(metrics::queue);
        return metrics.out.finish();
    }

    /** Of one line for each. */
    private static long lineBytesOf(List<? extends Inventory.Row> rows) {
        return rows.stream()
                .map(Inventory.Row::name)
                .mapToLong(name -> LINE_BYTES
                        + name.getBytes(StandardCharsets.UTF_8).length
                        + name.chars()
                                .filter(each -> "\"\\\n".indexOf(each) >= 0)
                                .count())
                .sum();
    }

    /** A row's figures cover all its topics, so a login must be allowed to describe each of them. */
    private <R extends Inventory.Row> Stream<R> visible(List<R> rows) {
        return rows.stream()
                .filter(row -> Topic.tenantOf(row.name()).equals(tenant))
                .filter(row -> (row instanceof Inventory.QueueRow queue && queue.sqs())
                        || caller.mayOnGroup(AclOperation.DESCRIBE, row.name()))
                .filter(row ->
                        row.topics().stream().allMatch(topic -> caller.mayOnTopic(AclOperation.DESCRIBE, topic)));
    }

    private void group(Inventory.GroupRow row) {
        String[] group = {"group", caller.namespace().toShort(row.name())};
        out.gauge(
                "quire.own.group.lag.messages", row.committedLag(), "In the partitions where it has committed.", group);
        out.gauge(
                "quire.own.group.uncommitted.messages",
                row.lag() - row.committedLag(),
                "Messages in assigned partitions where the group has no commit.",
                group);
        out.gauge("quire.own.group.members", row.members(), "Its consumers.", group);
    }

    private void queue(Inventory.QueueRow row) {
        String[] queue = {"queue", caller.namespace().toShort(row.name()), "api", row.sqs() ? "sqs" : "kafka"};
        if (!row.sqs()) {
            out.gauge("quire.own.queue.workers", row.workers(), "A share group's members.", queue);
        }
        if (row.topics().isEmpty()) {
            // Jobs may wait in a topic that it hasn't started on, so 0 could be false.
            return;
        }
        out.gauge("quire.own.queue.waiting.messages", row.waiting(), "Ready for a worker, or unexamined.", queue);
        out.gauge(
                "quire.own.queue.unexamined.messages",
                row.unexamined(),
                "Counted as waiting, though they may be delayed.",
                queue);
        out.gauge(
                "quire.own.queue.in.flight.messages",
                row.inFlight(),
                "Locked by a worker, or hidden after a receive.",
                queue);
        out.gauge("quire.own.queue.delayed.messages", row.delayed(), "Not due yet, or backing off.", queue);
        out.gauge(
                "quire.own.queue.dying.messages", row.dying(), "Waiting for their dead letters to be written.", queue);
        out.gauge(
                "quire.own.queue.parked.messages",
                row.parked(),
                "Kept for a redrive after their last delivery.",
                queue);
        out.counter("quire.own.queue.dead.letters", row.dead(), "Since the queue's start or last reset.", queue);
    }
}

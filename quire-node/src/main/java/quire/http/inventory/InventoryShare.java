package quire.http.inventory;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.broker.LedJournal;
import quire.feature.queues.QueueService;
import quire.feature.queues.QueueStatus;
import quire.groups.coordinator.GroupSummary;
import quire.http.NodeView;
import quire.kafka.Caller;
import quire.model.OffsetGaps;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Catalog;
import quire.model.metadata.Route;
import quire.model.metadata.Tenant;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/**
 * What one node leads. Partitions that were never written are left out, unless they have moved.
 *
 * @param journals those for which it speaks
 */
public record InventoryShare(
        List<Integer> journals,
        List<Span> partitions,
        List<GroupSummary> groups,
        List<Map.Entry<String, QueueStatus>> queues) {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int QUEUES_IN_ONE_TURN = 500;

    /** The offsets that a partition holds. */
    public record Span(long partitionId, long start, long end, long bytes, OffsetGaps gaps) {
        long messagesFrom(long offset) {
            return gaps.countOutside(Math.max(offset, start), end);
        }

        void write(ByteWriter out) {
            out.int64(partitionId).int64(start).int64(end).int64(bytes).struct(gaps, OffsetGaps::write);
        }

        static Span read(ByteReader in) {
            return new Span(in.int64(), in.int64(), in.int64(), in.int64(), in.struct(OffsetGaps::read));
        }
    }

    /** It blocks. The tenant is null for all. */
    public static InventoryShare of(NodeView node, @Nullable String tenant) {
        Catalog catalog = node.syncedCatalog();
        Map<Integer, LedJournal> led = new HashMap<>();
        node.broker().cluster().topology().journals().forEach(row -> led.computeIfAbsent(row.id(), node.broker()::led));
        var share = new InventoryShare(
                new ArrayList<>(led.keySet()), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        List<Route> written = new ArrayList<>();
        for (Topic topic : topicsOf(catalog, tenant)) {
            for (int index = 0; index < topic.partitionCount(); index++) {
                Route route = catalog.routeOf(topic, index);
                long id = route.pieceId();
                if (!(led.get(route.journal()) instanceof LedJournal journal && journal.serves(route))) {
                    continue;
                }
                if (route.hasMoved() || journal.nextOffset(id) > 0) {
                    share.partitions.add(new Span(
                            route.partitionId(),
                            journal.startOffset(id),
                            journal.nextOffset(id),
                            journal.retainedBytes(id),
                            journal.gaps(id)));
                    written.add(route);
                } else if (index == 0) {
                    // Its queues show which groups have started on the topic, and which the added partitions await.
                    written.add(route);
                }
            }
        }
        if (catalog.topic(Topic.GROUPS) instanceof Topic shards) {
            try {
                share.addGroups(node, shards, tenant);
                written.stream()
                        .gather(Gatherers.windowFixed(QUEUES_IN_ONE_TURN))
                        .forEach(some -> share.queues.addAll(
                                await(node.broker().service(QueueService.class).describeAll(some))));
            } catch (CompletionException _) {
                // What it has is still worth showing, as incomplete.
                share.journals.clear();
            }
        }
        return share;
    }

    static List<Topic> topicsOf(Catalog catalog, @Nullable String tenant) {
        return (tenant == null ? catalog.topics() : catalog.topicsOf(tenant))
                .stream().filter(topic -> !topic.name().equals(Topic.GROUPS)).toList();
    }

    private void addGroups(NodeView node, Topic shards, @Nullable String tenant) {
        Tenants tenants = node.broker().cluster().catalog().tenants();
        Caller caller = tenant != null && tenants.named(tenant) instanceof Tenant row
                ? Caller.wholeTenant(row, tenants)
                : Caller.ANYONE;
        IntStream.range(0, shards.partitionCount())
                .map(shards::birthJournal)
                .distinct()
                .filter(journals::contains)
                .forEach(journal -> groups.addAll(await(node.groupsIn(journal, caller))));
        groups.removeIf(group -> tenant != null && !Topic.tenantOf(group.name()).equals(tenant));
    }

    private static <T> T await(CompletableFuture<T> answer) {
        return answer.orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
    }

    public byte[] encode() {
        return new ByteWriter()
                .list(journals, (journal, out) -> out.int32(journal))
                .structs(partitions, Span::write)
                .structs(groups, GroupSummary::write)
                .structs(
                        queues, (queue, out) -> out.string(queue.getKey()).struct(queue.getValue(), QueueStatus::write))
                .toArray();
    }

    public static InventoryShare decode(byte[] encoded) {
        var in = new ByteReader(encoded);
        return new InventoryShare(
                in.list(ByteReader::int32),
                in.structs(Span::read),
                in.structs(GroupSummary::read),
                in.structs(each -> Map.entry(each.string(), each.struct(QueueStatus::read))));
    }
}

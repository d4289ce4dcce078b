package quire.controller.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.controller.commit.PendingCommit;
import quire.controller.placement.JournalPool;
import quire.controller.placement.PartitionAssigner;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand.ConfigureTopic;
import quire.model.metadata.AdminCommand.CreateTopic;
import quire.model.metadata.AdminCommand.GrowTopic;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.Catalog;
import quire.model.metadata.CatalogRoom;
import quire.model.metadata.CatalogWeight;
import quire.model.metadata.Change;
import quire.model.metadata.PartitionLimits;
import quire.model.metadata.Topic;

/** Decides the catalog's changes for one commit. */
final class CatalogEditor {
    private final Catalog catalog;
    private final PendingCommit pending;
    private final CatalogRoom heap;
    private final PartitionAssigner assigner;
    private final Map<String, Topic> created = new HashMap<>();
    private final Map<String, List<Topic>> createdByTenant = new HashMap<>();
    private final Map<Long, Optional<Topic>> edited = new HashMap<>();

    /** Of the tenants whose quota has been checked in this commit. */
    private final Map<String, Long> partitionsByTenant = new HashMap<>();

    private final Consumer<String> onDeletion;
    private long nextTopicNumber;
    private PartitionLimits.Counts counts;

    /** @param onDeletion is given the name of each topic that it deletes */
    CatalogEditor(
            Catalog catalog, PendingCommit pending, CatalogRoom heap, JournalPool pool, Consumer<String> onDeletion) {
        this.onDeletion = onDeletion;
        this.catalog = catalog;
        this.pending = pending;
        this.heap = heap;
        this.assigner = new PartitionAssigner(catalog, pending, pool);
        this.nextTopicNumber = catalog.nextTopicNumber();
        this.counts = PartitionLimits.Counts.of(catalog);
    }

    /** Whether this very commit deletes the topic of this name. */
    boolean isBeingDeleted(String name) {
        Topic named = named(name);
        return named != null && current(named.number()) == null;
    }

    /** Whether an earlier commit, not long ago, left this name free. */
    boolean wasDeleted(String name) {
        return named(name) == null && catalog.wasRecentlyDeleted(name);
    }

    private @Nullable Topic named(String name) {
        return created.getOrDefault(name, catalog.topic(name));
    }

    AdminResult create(CreateTopic command, long nextProducerId) {
        Topic named = named(command.name());
        if (named != null && current(named.number()) != null) {
            boolean isRetry = named.id().getMostSignificantBits() == command.salt();
            return isRetry
                    ? AdminResult.ok(named.number())
                    : AdminResult.refused(Code.ALREADY_EXISTS, "topic '" + command.name() + "' already exists");
        }
        AdminResult room = checkRoom(
                command.name(),
                0,
                command.partitions(),
                CatalogWeight.ofTopic(command.name(), command.partitions(), command.settings()));
        if (!room.isOk()) {
            return room;
        }
        boolean mayHaveForgottenNames = catalog.deletedNames() >= TopicNameGuard.MOST_NAMES;
        boolean mayBeReborn = named != null || mayHaveForgottenNames || catalog.wasRecentlyDeleted(command.name());
        Topic topic = new Topic(
                command.name(),
                nextTopicNumber,
                command.salt(),
                mayBeReborn ? nextProducerId : 0,
                new int[0],
                command.settings());
        nextTopicNumber++;
        created.put(topic.name(), topic);
        createdByTenant.computeIfAbsent(topic.tenant(), _ -> new ArrayList<>()).add(topic);
        return put(grown(topic, command.partitions()));
    }

    AdminResult delete(long number) {
        if (current(number) instanceof Topic topic) {
            partitionsByTenant.computeIfPresent(topic.tenant(), (_, count) -> count - topic.partitionCount());
            onDeletion.accept(topic.name());
            edited.put(number, Optional.empty());
            pending.add(new Change.RemoveTopic(number));
        }
        return number < nextTopicNumber ? AdminResult.OK : notFound();
    }

    AdminResult grow(GrowTopic command) {
        Topic topic = current(command.number());
        if (topic == null) {
            return notFound();
        }
        if (command.partitions() == topic.partitionCount()) {
            return AdminResult.ok(topic.number());
        }
        AdminResult room = checkRoom(
                topic.name(),
                topic.partitionCount(),
                command.partitions(),
                CatalogWeight.ofPartitions(command.partitions() - topic.partitionCount()));
        return room.isOk()
                ? put(grown(topic, command.partitions()).numberedFrom(topic.partitionCount(), nextTopicNumber++))
                : room;
    }

    AdminResult configure(ConfigureTopic command) {
        Topic topic = current(command.number());
        if (topic == null) {
            return notFound();
        }
        Map<String, String> settings = new HashMap<>(topic.settings());
        command.unset().forEach(settings::remove);
        settings.putAll(command.set());
        if (!heap.tryTake(CatalogWeight.of(settings) - CatalogWeight.of(topic.settings()))) {
            return CatalogRoom.FULL;
        }
        return settings.equals(topic.settings()) ? AdminResult.ok(topic.number()) : put(topic.withSettings(settings));
    }

    /** A dead letter is as large as its own topic let its message be. */
    void prepareForDeadLetters(String name) {
        if (named(name) instanceof Topic named) {
            prepareForDeadLetters(named.number());
        }
    }

    AdminResult prepareForDeadLetters(long number) {
        if (!(current(number) instanceof Topic topic)) {
            return notFound();
        }
        return topic.largestBatchBytes() < BatchBytes.MAX_BYTES
                ? put(topic.withRoomForAnyBatch())
                : AdminResult.ok(number);
    }

    /** As they stand with this commit's changes so far. */
    List<Topic> topicsOf(String tenant) {
        return Stream.concat(
                        catalog.topicsOf(tenant).stream(), createdByTenant.getOrDefault(tenant, List.of()).stream())
                .map(topic -> current(topic.number()))
                .filter(Objects::nonNull)
                .toList();
    }

    boolean hasForgottenTopicsOf(String tenant) {
        return catalog.forgotten().hasAnyOf(tenant);
    }

    private AdminResult checkRoom(String topic, int had, int wanted, long weight) {
        AdminResult result = PartitionLimits.check(
                topic, had, wanted, counts, this::partitionsOf, catalog.tenants(), pending.topology());
        return !result.isOk() || topic.equals(Topic.GROUPS) || heap.tryTake(weight) ? result : CatalogRoom.FULL;
    }

    private long partitionsOf(String tenant) {
        return partitionsByTenant.computeIfAbsent(
                tenant,
                _ -> topicsOf(tenant).stream().mapToLong(Topic::partitionCount).sum());
    }

    private Topic grown(Topic topic, int partitions) {
        partitionsByTenant.computeIfPresent(topic.tenant(), (_, count) -> count + partitions - topic.partitionCount());
        counts = counts.afterGrowth(topic.partitionCount(), partitions);
        return assigner.grow(topic, partitions, newestTopicsOf(topic.tenant()));
    }

    /** Lazy, so that a tenant's thousands of older topics cost nothing. */
    private Stream<Topic> newestTopicsOf(String tenant) {
        return Stream.concat(
                        createdByTenant.getOrDefault(tenant, List.of()).reversed().stream(),
                        catalog.newestTopicsOf(tenant))
                .map(topic -> current(topic.number()))
                .filter(Objects::nonNull);
    }

    private @Nullable Topic current(long number) {
        return edited.getOrDefault(number, Optional.ofNullable(catalog.topic(number)))
                .orElse(null);
    }

    private AdminResult put(Topic topic) {
        nextTopicNumber = Math.max(nextTopicNumber, topic.lastNumber() + 1);
        edited.put(topic.number(), Optional.of(topic));
        pending.add(new Change.PutTopic(topic));
        return AdminResult.ok(topic.number());
    }

    private static AdminResult notFound() {
        return AdminResult.refused(Code.NOT_FOUND, "the topic doesn't exist");
    }
}

package quire.http.inventory;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;
import quire.admin.QueueReport;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.SqsTopics;
import quire.feature.queues.delivery.QueueSettings;
import quire.groups.coordinator.GroupSummary;
import quire.kafka.Caller;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** Joins nodes' shares, and leaves out what the caller may not describe. What two nodes report during a handover counts once. */
final class InventoryJoin {
    private final Catalog catalog;
    private final Caller caller;
    private final Set<Integer> journals = new HashSet<>();
    private final Long2ObjectMap<InventoryShare.Span> spans = new Long2ObjectOpenHashMap<>();
    private final Map<String, GroupSummary> groups = new HashMap<>();
    private final Map<String, Map<Long, QueueStatus>> queuesByGroup = new HashMap<>();
    private final Long2ObjectMap<QueueStatus> sqsQueues = new Long2ObjectOpenHashMap<>();
    private final Map<String, Long> messagesByTopic = new HashMap<>();
    private boolean lacksAPartition;

    InventoryJoin(Catalog catalog, Caller caller, Collection<InventoryShare> shares) {
        this.catalog = catalog;
        this.caller = caller;
        for (InventoryShare share : shares) {
            journals.addAll(share.journals());
            share.partitions().forEach(span -> spans.put(span.partitionId(), span));
            share.groups().forEach(group -> groups.put(group.name(), group));
            share.queues().forEach(queue -> addQueue(queue.getKey(), queue.getValue()));
        }
        groups.keySet().removeIf(name -> !caller.mayOnGroup(AclOperation.DESCRIBE, name));
    }

    private void addQueue(String group, QueueStatus queue) {
        if (catalog.topicOfPartition(queue.partitionId()) instanceof Topic topic
                && SqsTopics.isQueue(topic)
                && topic.name().equals(group)) {
            sqsQueues.put(queue.partitionId(), queue);
        } else {
            queuesByGroup.computeIfAbsent(group, _ -> new HashMap<>()).put(queue.partitionId(), queue);
        }
    }

    Inventory inventory(@Nullable String tenant, int journalCount) {
        List<Topic> visible = InventoryShare.topicsOf(catalog, tenant).stream()
                .filter(topic -> caller.mayOnTopic(AclOperation.DESCRIBE, topic.name()))
                .toList();
        List<Inventory.TopicRow> topics = visible.stream().map(this::topicRow).toList();
        topics.forEach(topic -> messagesByTopic.put(topic.name(), topic.messages()));
        return new Inventory(
                topics,
                groups.values().stream()
                        .filter(group -> !group.isQueue())
                        .map(this::groupRow)
                        .toList(),
                Stream.concat(
                                groups.values().stream()
                                        .filter(GroupSummary::isQueue)
                                        .map(this::queueRow),
                                visible.stream().filter(SqsTopics::isQueue).map(this::sqsRow))
                        .toList(),
                journals.size() >= journalCount,
                journals.size() >= journalCount && !lacksAPartition);
    }

    private Inventory.TopicRow topicRow(Topic topic) {
        long messages = 0;
        long bytes = 0;
        for (int index = 0; index < topic.partitionCount(); index++) {
            if (spans.get(topic.partitionId(index)) instanceof InventoryShare.Span span) {
                messages += span.messagesFrom(0);
                bytes += span.bytes();
            } else {
                lacksAPartition |= catalog.routeOf(topic, index).hasMoved();
            }
        }
        return new Inventory.TopicRow(
                caller.namespace().toShort(topic.name()), topic.partitionCount(), messages, bytes);
    }

    private Inventory.GroupRow groupRow(GroupSummary group) {
        SortedSet<String> topics = new TreeSet<>();
        long lag = 0;
        for (var committed : group.offsets().long2LongEntrySet()) {
            if (visibleTopicOf(committed.getLongKey()) instanceof String topic) {
                topics.add(topic);
                lag += spans.get(committed.getLongKey()) instanceof InventoryShare.Span span
                        ? span.messagesFrom(committed.getLongValue())
                        : 0;
            }
        }
        long uncommitted = uncommittedBy(group, topics);
        return new Inventory.GroupRow(
                caller.namespace().toShort(group.name()),
                group.state(),
                group.protocol(),
                group.members(),
                lag + uncommitted,
                lag,
                List.copyOf(topics));
    }

    /** The messages in those partitions of its members' topics where it has no commit. It adds those topics to the given ones. */
    private long uncommittedBy(GroupSummary group, Set<String> topics) {
        Set<String> subscribed = new HashSet<>();
        group.subscribed().forEach(id -> Optional.ofNullable(visibleTopicOf(id)).ifPresent(subscribed::add));
        topics.addAll(subscribed);
        long messages = subscribed.stream()
                .mapToLong(topic -> messagesByTopic.getOrDefault(topic, 0L))
                .sum();
        for (long id : group.offsets().keySet()) {
            if (subscribed.contains(visibleTopicOf(id)) && spans.get(id) instanceof InventoryShare.Span span) {
                messages -= span.messagesFrom(0);
            }
        }
        return Math.max(0, messages);
    }

    private Inventory.QueueRow queueRow(GroupSummary group) {
        SortedSet<String> topics = new TreeSet<>();
        List<QueueStatus> visible = new ArrayList<>();
        queuesByGroup.getOrDefault(group.name(), Map.of()).forEach((partitionId, queue) -> {
            if (visibleTopicOf(partitionId) instanceof String topic) {
                topics.add(topic);
                visible.add(queue);
            }
        });
        boolean hidesSome = visible.size()
                < queuesByGroup.getOrDefault(group.name(), Map.of()).size();
        topics.forEach(topic -> visible.addAll(addedPartitionsAwaiting(group, topic)));
        QueueReport.Counts counts = QueueReport.Counts.of(visible);
        return new Inventory.QueueRow(
                caller.namespace().toShort(group.name()),
                group.members(),
                counts.waiting(),
                counts.inFlight(),
                counts.delayed(),
                counts.dying(),
                counts.dead(),
                counts.parked(),
                counts.unexamined(),
                List.copyOf(topics),
                hidesSome,
                false);
    }

    /** A partition that was added to the topic gets its queue only when a worker comes. */
    private List<QueueStatus> addedPartitionsAwaiting(GroupSummary group, String name) {
        Map<Long, QueueStatus> started = queuesByGroup.getOrDefault(group.name(), Map.of());
        boolean mayBeDelayed =
                QueueSettings.of(catalog.groups().of(group.name()).values()).delaysDelivery();
        return Stream.ofNullable(catalog.topic(caller.namespace().toFull(name)))
                .flatMap(topic -> IntStream.range(topic.firstPartitionCount(), topic.partitionCount())
                        .mapToObj(topic::partitionId))
                .filter(id -> !started.containsKey(id))
                .flatMap(id -> Stream.ofNullable(spans.get((long) id)))
                .map(span ->
                        QueueStatus.unstarted(span.partitionId(), span.start(), span.messagesFrom(0), mayBeDelayed))
                .toList();
    }

    private Inventory.QueueRow sqsRow(Topic topic) {
        String name = caller.namespace().toShort(topic.name());
        if (sqsQueues.get(topic.partitionId(0)) instanceof QueueStatus queue) {
            return new Inventory.QueueRow(
                    name,
                    0,
                    queue.waiting(),
                    queue.inFlight(),
                    queue.delayed(),
                    queue.dying(),
                    queue.totals().deadLettered(),
                    queue.parked(),
                    queue.unexamined(),
                    List.of(name),
                    false,
                    true);
        }
        // It gets its row at the first receive, so none of its messages has been looked at.
        long sent = messagesByTopic.getOrDefault(name, 0L);
        return new Inventory.QueueRow(name, 0, sent, 0, 0, 0, 0, 0, sent, List.of(name), false, true);
    }

    private @Nullable String visibleTopicOf(long partitionId) {
        return catalog.topicOfPartition(partitionId) instanceof Topic topic
                        && caller.mayOnTopic(AclOperation.DESCRIBE, topic.name())
                ? caller.namespace().toShort(topic.name())
                : null;
    }
}

package quire.groups.coordinator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** Keeps the library's {@link TopicsSnapshot} up to date, on the worker. */
final class CatalogFeed {
    /** @param image the one from before the changes */
    private record Delta(Set<Uuid> createdTopicIds, Set<Uuid> deletedTopicIds, CoordinatorMetadataImage image)
            implements CoordinatorMetadataDelta {
        /** A topic that has grown counts as created too, which at worst has patterns matched once more. */
        @Override
        public Set<Uuid> changedTopicIds() {
            return createdTopicIds;
        }

        /** At least one. */
        Iterator<Delta> inParts() {
            List<Delta> parts = Stream.concat(createdTopicIds.stream(), deletedTopicIds.stream())
                    .gather(Gatherers.windowFixed(TOPICS_PER_TURN))
                    .map(ids -> new Delta(among(ids, createdTopicIds), among(ids, deletedTopicIds), image))
                    .toList();
            return (parts.isEmpty() ? List.of(this) : parts).iterator();
        }

        private static Set<Uuid> among(List<Uuid> ids, Set<Uuid> all) {
            return ids.stream().filter(all::contains).collect(Collectors.toSet());
        }
    }

    /** Each loaded shard looks for each changed topic's subscribers, ahead of all requests. */
    private static final int TOPICS_PER_TURN = 64;

    private final Catalog catalog;
    private final EmbeddedGroupCoordinator library;
    private final CoordinatorWorker worker;
    private final Consumer<List<DeletedTopic>> onDeletion;
    private final Queue<String> changedNames = new ConcurrentLinkedQueue<>();
    private final Queue<DeletedTopic> deletions = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private TopicsSnapshot topics = TopicsSnapshot.empty(0);

    CatalogFeed(
            Catalog catalog,
            EmbeddedGroupCoordinator library,
            CoordinatorWorker worker,
            Consumer<List<DeletedTopic>> onDeletion) {
        this.catalog = catalog;
        this.library = library;
        this.worker = worker;
        this.onDeletion = onDeletion;
    }

    /** To be called on the worker, once {@link #changed} is being called, so that nothing falls in between. */
    void start() {
        topics = TopicsSnapshot.empty(catalog.nextTopicNumber() - 1);
        for (Topic topic : catalog.topics()) {
            // Of two topics that bore one name while this ran, either will do, since the change is on its way.
            topics = topics.topicMetadata(topic.name()).isEmpty() ? topics.with(topic) : topics;
        }
        library.runtime().onMetadataUpdate(CoordinatorMetadataDelta.EMPTY, topics);
    }

    /** Quick, and safe on any thread. */
    void changed(String topicName) {
        changedNames.add(topicName);
        if (scheduled.compareAndSet(false, true)) {
            worker.run(this::publishChanges);
        }
    }

    /** The same. Each is passed on exactly once, since offsets may be committed before the library hears of their topic. */
    void deleted(Topic topic) {
        library.writers().noteDeletionOfTopic(topic.name());
        deletions.add(new DeletedTopic(TopicIds.of(topic), topic.name()));
        changed(topic.name());
    }

    /** Completes once the library has every change that was reported before the call. */
    CompletableFuture<Void> caughtUp() {
        return WatchedFuture.runAsync(this::publishChanges, worker::run);
    }

    private void publishChanges() {
        scheduled.set(false);
        List<DeletedTopic> deleted = new ArrayList<>();
        for (DeletedTopic topic = deletions.poll(); topic != null; topic = deletions.poll()) {
            deleted.add(topic);
        }
        Set<String> names = new LinkedHashSet<>();
        for (String name = changedNames.poll(); name != null; name = changedNames.poll()) {
            names.add(name);
        }
        var delta = new Delta(new HashSet<>(), new HashSet<>(), topics);
        for (String name : names) {
            TopicMetadata known = topics.topicMetadata(name).orElse(null);
            Topic now = catalog.topic(name);
            if (known != null && (now == null || !known.id().equals(TopicIds.of(now)))) {
                delta.deletedTopicIds.add(known.id());
                topics = topics.without(known);
            }
            if (now != null) {
                delta.createdTopicIds.add(TopicIds.of(now));
                topics = topics.with(now);
            }
        }
        if (!names.isEmpty()) {
            publish(delta.inParts());
        }
        if (!deleted.isEmpty()) {
            onDeletion.accept(deleted);
        }
    }

    /** The library has all the topics after the first part. The others only tell it which groups to assign anew. */
    private void publish(Iterator<Delta> parts) {
        library.runtime().onMetadataUpdate(parts.next(), topics);
        if (parts.hasNext()) {
            library.scheduler().housekeeping().execute(() -> worker.run(() -> publish(parts)));
        }
    }
}

package quire.groups;

import java.util.AbstractMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.TopicIds;
import quire.model.Catalog;
import quire.model.Topic;

/**
 * Shows the catalog to the library as the KRaft image that it expects. The image holds names, ids and partition counts
 * but no leaders, so a failover doesn't touch it, and a topic's change costs the same however many partitions exist.
 *
 * <p>It has its own thread, because the library blocks it until a deleted topic's offsets are deleted too.
 */
final class CatalogFeed implements AutoCloseable {
    private final Catalog catalog;
    private final GroupCoordinator library;
    private final Worker worker = new Worker("quire-groups-catalog");
    private final Queue<String> changedNames = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private MetadataImage image = MetadataImage.EMPTY;
    /** The library resolves patterns again when this rises, and stores it, so it must mean the same on every node. */
    private long newestTopicNumber;

    CatalogFeed(Catalog catalog, GroupCoordinator library) {
        this.catalog = catalog;
        this.library = library;
    }

    /** To be called once {@link #changed} is, so that nothing falls in between. */
    void start() {
        worker.run(() -> {
            newestTopicNumber = catalog.nextTopicNumber() - 1;
            TopicsImage topics = image.topics();
            for (Topic topic : catalog.topics()) {
                // What has been published since the listener was set is kept: its next change must be seen as one.
                topics = topics.getTopic(topic.name()) == null ? topics.including(imageOf(topic)) : topics;
            }
            publish(new MetadataDelta.Builder().setImage(image).build(), topics);
        });
    }

    /** Quick, and safe on any thread. */
    void changed(String topicName) {
        changedNames.add(topicName);
        if (scheduled.compareAndSet(false, true)) {
            worker.run(this::publishChanges);
        }
    }

    /** Completes once the library has every change that was reported before the call. */
    CompletableFuture<Void> caughtUp() {
        return CompletableFuture.runAsync(this::publishChanges, worker::run);
    }

    private void publishChanges() {
        scheduled.set(false);
        Set<String> names = new LinkedHashSet<>();
        for (String name = changedNames.poll(); name != null; name = changedNames.poll()) {
            names.add(name);
        }
        MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
        TopicsImage topics = image.topics();
        for (String name : names) {
            topics = update(topics, topics.getTopic(name), catalog.topic(name), delta);
        }
        if (delta.topicsDelta() != null) {
            publish(delta, topics);
        }
    }

    private TopicsImage update(
            TopicsImage topics, @Nullable TopicImage known, @Nullable Topic now, MetadataDelta delta) {
        TopicsImage updated = topics;
        if (known != null && (now == null || !known.id().equals(TopicIds.of(now)))) {
            delta.getOrCreateTopicsDelta().replay(new RemoveTopicRecord().setTopicId(known.id()));
            updated = new TopicsImage(
                    topics.topicsById().removed(known.id()),
                    topics.topicsByName().removed(known.name()));
        }
        if (now != null) {
            delta.getOrCreateTopicsDelta()
                    .replay(new TopicRecord().setTopicId(TopicIds.of(now)).setName(now.name()));
            updated = updated.including(imageOf(now));
            newestTopicNumber = Math.max(newestTopicNumber, now.number());
        }
        return updated;
    }

    private void publish(MetadataDelta delta, TopicsImage topics) {
        image = new MetadataImage(
                new MetadataProvenance(newestTopicNumber, 0, 0, true),
                image.features(),
                image.cluster(),
                topics,
                image.configs(),
                image.clientQuotas(),
                image.producerIds(),
                image.acls(),
                image.scram(),
                image.delegationTokens());
        library.onMetadataUpdate(delta, image);
    }

    private static TopicImage imageOf(Topic topic) {
        return new TopicImage(topic.name(), TopicIds.of(topic), new Partitions(topic.partitionCount()));
    }

    @Override
    public void close() {
        worker.close();
    }

    /** Stands for a topic's partitions without holding them. The library asks only for their number and racks. */
    private static final class Partitions extends AbstractMap<Integer, PartitionRegistration> {
        private static final PartitionRegistration NOWHERE = new PartitionRegistration.Builder()
                .setReplicas(new int[0])
                .setDirectories(new Uuid[0])
                .setIsr(new int[0])
                .setLeader(-1)
                .setLeaderRecoveryState(LeaderRecoveryState.RECOVERED)
                .setLeaderEpoch(0)
                .setPartitionEpoch(0)
                .build();

        private final int count;

        Partitions(int count) {
            this.count = count;
        }

        @Override
        public int size() {
            return count;
        }

        @Override
        public PartitionRegistration get(Object index) {
            return NOWHERE;
        }

        @Override
        public Set<Entry<Integer, PartitionRegistration>> entrySet() {
            return IntStream.range(0, count)
                    .mapToObj(index -> Map.entry(index, NOWHERE))
                    .collect(Collectors.toSet());
        }
    }
}

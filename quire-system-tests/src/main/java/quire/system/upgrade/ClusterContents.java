package quire.system.upgrade;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import quire.system.Await;
import quire.system.MoveClient;
import quire.system.TestCluster;

/** All that clients can read of a cluster, as sorted lines of text: topics, pieces, messages and groups' offsets. */
public final class ClusterContents {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    private final TestCluster cluster;
    private final Admin admin;
    private final TreeSet<String> lines = new TreeSet<>();

    private ClusterContents(TestCluster cluster) {
        this.cluster = cluster;
        this.admin = cluster.admin();
    }

    public static List<String> of(TestCluster cluster) throws ExecutionException, InterruptedException {
        var contents = new ClusterContents(cluster);
        contents.addMessages(contents.addTopics());
        contents.addGroups();
        return List.copyOf(contents.lines);
    }

    private List<TopicPartition> addTopics() throws ExecutionException, InterruptedException {
        List<TopicPartition> partitions = new ArrayList<>();
        var moves = new MoveClient(cluster.node(1).httpAddress(), LIMIT);
        for (TopicDescription topic : admin.describeTopics(
                        admin.listTopics().names().get())
                .allTopicNames()
                .get()
                .values()) {
            lines.add("topic " + topic.name() + " id " + topic.topicId());
            var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
            admin.describeConfigs(List.of(resource)).all().get().values().stream()
                    .flatMap(config -> config.entries().stream())
                    .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                    .forEach(entry -> lines.add("topic " + topic.name() + " " + entry.name() + "=" + entry.value()));
            List<MoveClient.Route> routes = new ArrayList<>();
            // A partition lists no pieces while its journal is being handed over.
            Await.until("a leader serves each partition of " + topic.name(), LIMIT, () -> {
                routes.clear();
                routes.addAll(moves.routes(topic.name()));
                return !routes.isEmpty()
                        && routes.stream().noneMatch(route -> route.pieces().isEmpty());
            });
            IntStream.range(0, topic.partitions().size()).forEach(index -> {
                partitions.add(new TopicPartition(topic.name(), index));
                lines.add("partition " + partitions.getLast() + " " + routes.get(index));
            });
        }
        return partitions;
    }

    private void addMessages(List<TopicPartition> partitions) {
        try (var consumer =
                new KafkaConsumer<>(cluster.clientSettings(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            consumer.beginningOffsets(partitions)
                    .forEach((partition, start) ->
                            lines.add("partition " + partition + " from " + start + " to " + ends.get(partition)));
            Await.until("every message is read", LIMIT, () -> {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(message -> lines.add("message %s-%d %05d %s %s at %d in epoch %s"
                                .formatted(
                                        message.topic(),
                                        message.partition(),
                                        message.offset(),
                                        message.key(),
                                        message.value(),
                                        message.timestamp(),
                                        message.leaderEpoch().orElse(-1))));
                return ends.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }
    }

    private void addGroups() throws ExecutionException, InterruptedException {
        for (GroupListing group : admin.listGroups().all().get()) {
            admin.listConsumerGroupOffsets(group.groupId())
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .forEach((partition, committed) -> lines.add("group " + group.groupId() + " " + partition + " "
                            + committed.offset() + " " + committed.metadata()));
        }
    }
}

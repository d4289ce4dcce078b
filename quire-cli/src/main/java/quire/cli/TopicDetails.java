package quire.cli;

import static quire.cli.KafkaClients.await;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** What {@code quire topic describe} shows. */
record TopicDetails(String topic, String id, SortedMap<String, String> settings, List<Partition> partitions) {
    /** The leader and the offsets are null while the partition has no leader. */
    record Partition(
            int partition,
            @Nullable Integer leader,
            List<Integer> replicas,
            List<Integer> inSync,
            @Nullable Long startOffset,
            @Nullable Long nextOffset) {}

    static TopicDetails fetch(Admin admin, String topic) throws InterruptedException {
        TopicDescription description = Objects.requireNonNull(
                await(topic, admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
        List<TopicPartition> led = description.partitions().stream()
                .filter(TopicDetails::isLed)
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
        Map<TopicPartition, Long> starts = Offsets.at(OffsetSpec.earliest(), admin, led);
        Map<TopicPartition, Long> ends = Offsets.at(OffsetSpec.latest(), admin, led);
        var partitions = new ArrayList<Partition>();
        for (TopicPartitionInfo info : description.partitions()) {
            var at = new TopicPartition(topic, info.partition());
            partitions.add(new Partition(
                    info.partition(),
                    isLed(info) ? info.leader().id() : null,
                    info.replicas().stream().map(Node::id).toList(),
                    info.isr().stream().map(Node::id).toList(),
                    starts.get(at),
                    ends.get(at)));
        }
        return new TopicDetails(topic, description.topicId().toString(), settings(admin, topic), partitions);
    }

    String forPeople() {
        var text = new StringBuilder("Topic " + topic + " (id " + id + ")\n");
        settings.forEach((key, value) -> text.append("  " + key + "=" + value + "\n"));
        var table = new Table("PARTITION", "LEADER", "REPLICAS", "IN-SYNC", "START", "NEXT");
        for (Partition p : partitions) {
            table.row(
                    p.partition(),
                    Objects.toString(p.leader(), "none"),
                    p.replicas(),
                    p.inSync(),
                    Objects.toString(p.startOffset(), ""),
                    Objects.toString(p.nextOffset(), ""));
        }
        return text + "\n" + table;
    }

    private static SortedMap<String, String> settings(Admin admin, String topic) throws InterruptedException {
        var request = admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)));
        var settings = new TreeMap<String, String>();
        for (Config config : await(topic, request.all()).values()) {
            config.entries().forEach(entry -> settings.put(entry.name(), entry.value()));
        }
        return settings;
    }

    private static boolean isLed(TopicPartitionInfo info) {
        return info.leader() != null && !info.leader().isEmpty();
    }
}

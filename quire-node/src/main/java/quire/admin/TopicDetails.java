package quire.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import quire.http.report.PiecesReport;

/** A topic's settings, and some or all of its partitions. The settings are null if the login may not see them. */
public record TopicDetails(
        String topic,
        String id,
        @Nullable SortedMap<String, String> settings,
        int partitionCount,
        List<Partition> partitions) {
    /**
     * The leader and the offsets are null while the partition has no leader. The journal, the count of moves and the
     * pieces are only for operators.
     */
    public record Partition(
            int partition,
            @Nullable Integer leader,
            List<Integer> replicas,
            List<Integer> inSync,
            @Nullable Long startOffset,
            @Nullable Long nextOffset,
            @Nullable Integer journal,
            @Nullable Integer moves,
            @Nullable List<PiecesReport.Piece> pieces) {}

    public static TopicDetails fetch(
            Admin admin, String topic, IntPredicate isWanted, Supplier<List<PiecesReport.Partition>> placement)
            throws InterruptedException {
        TopicDescription description = describe(admin, topic);
        List<TopicPartitionInfo> wanted = description.partitions().stream()
                .filter(info -> isWanted.test(info.partition()))
                .toList();
        List<TopicPartition> led = wanted.stream()
                .filter(TopicDetails::isLed)
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
        Map<TopicPartition, Long> starts = Offsets.at(OffsetSpec.earliest(), admin, led);
        Map<TopicPartition, Long> ends = Offsets.at(OffsetSpec.latest(), admin, led);
        List<PiecesReport.Partition> placed = placement.get();
        var partitions = new ArrayList<Partition>();
        for (TopicPartitionInfo info : wanted) {
            var at = new TopicPartition(topic, info.partition());
            PiecesReport.Partition place = info.partition() < placed.size() ? placed.get(info.partition()) : null;
            partitions.add(new Partition(
                    info.partition(),
                    isLed(info) ? info.leader().id() : null,
                    info.replicas().stream().map(Node::id).toList(),
                    info.isr().stream().map(Node::id).toList(),
                    starts.get(at),
                    ends.get(at),
                    place == null ? null : place.journal(),
                    place == null ? null : place.moves(),
                    place == null ? null : place.pieces()));
        }
        return new TopicDetails(
                topic,
                description.topicId().toString(),
                settings(admin, topic),
                description.partitions().size(),
                partitions);
    }

    static TopicDescription describe(Admin admin, String topic) throws InterruptedException {
        return Objects.requireNonNull(
                Answers.await(topic, admin.describeTopics(List.of(topic)).allTopicNames())
                        .get(topic));
    }

    private static @Nullable SortedMap<String, String> settings(Admin admin, String topic) throws InterruptedException {
        var request = admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)));
        var settings = new TreeMap<String, String>();
        try {
            for (Config config : Answers.await(topic, request.all()).values()) {
                config.entries().forEach(entry -> settings.put(entry.name(), entry.value()));
            }
            return settings;
        } catch (TopicAuthorizationException _) {
            return null;
        }
    }

    private static boolean isLed(TopicPartitionInfo info) {
        return info.leader() != null && !info.leader().isEmpty();
    }
}

package quire.admin;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import quire.http.ApiException;

/**
 * The most dead letters that a redrive could write: all that lie beyond its place in the dead-letter topic. It reads none, so other groups'
 * letters count too.
 */
final class LetterBacklog {
    private LetterBacklog() {}

    /** Null if the group has no dead-letter topic, or that can't be seen. The queue's other figures are worth showing all the same. */
    static @Nullable Long of(Admin admin, String group) throws InterruptedException {
        try {
            String topic = Redrive.deadLetterTopic(admin, group);
            return topic.isEmpty() ? null : count(admin, group, TopicDetails.describe(admin, topic));
        } catch (KafkaException | ApiException _) {
            return null;
        }
    }

    private static long count(Admin admin, String group, TopicDescription topic) throws InterruptedException {
        List<TopicPartition> partitions = topic.partitions().stream()
                .map(each -> new TopicPartition(topic.name(), each.partition()))
                .toList();
        Map<TopicPartition, OffsetAndMetadata> saved = Redrive.savedPlaces(admin, group, partitions);
        Map<TopicPartition, Long> starts = Offsets.at(OffsetSpec.earliest(), admin, partitions);
        Map<TopicPartition, Long> ends = Offsets.at(OffsetSpec.latest(), admin, partitions);
        long count = 0;
        for (var end : ends.entrySet()) {
            long place = RedrivePlace.firstOwed(topic.topicId(), saved.get(end.getKey()));
            count += Math.max(0, end.getValue() - Math.max(place, starts.getOrDefault(end.getKey(), 0L)));
        }
        return count;
    }
}

package quire.admin;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Which partitions some topics have. An admin client would ask in vain for the offsets of any other, until its time is up. */
record PartitionCounts(Map<String, Integer> byTopic) {
    static PartitionCounts fetch(Admin admin, Collection<String> topics) throws InterruptedException {
        Map<String, Integer> byTopic = new HashMap<>();
        for (var topic : admin.describeTopics(topics).topicNameValues().entrySet()) {
            try {
                byTopic.put(
                        topic.getKey(),
                        Answers.await(topic.getValue()).partitions().size());
            } catch (UnknownTopicOrPartitionException _) {
                // It has just been deleted.
            }
        }
        return new PartitionCounts(byTopic);
    }

    boolean has(String topic, int partition) {
        return partition >= 0 && partition < byTopic.getOrDefault(topic, 0);
    }

    Stream<TopicPartition> all() {
        return byTopic.entrySet().stream()
                .flatMap(topic -> IntStream.range(0, topic.getValue())
                        .mapToObj(index -> new TopicPartition(topic.getKey(), index)));
    }
}

package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import quire.kafka.api.queue.DeadLetterHeaders;

/**
 * Finds where a group's dead letters came from. Anybody who may write to their topic can forge the headers, so only partitions in which the
 * group has a queue count.
 */
record LetterOrigins(String group, Set<TopicPartition> queues) {
    /** Empty unless it is one of the group's. */
    Optional<ProducerRecord<byte[], byte[]>> restore(StoredMessage letter) {
        String namedGroup = header(letter, DeadLetterHeaders.GROUP);
        String namedTopic = header(letter, DeadLetterHeaders.TOPIC);
        String partition = header(letter, DeadLetterHeaders.PARTITION);
        List<Header> own = Stream.of(letter.headers().toArray())
                .filter(header -> !header.key().startsWith(DeadLetterHeaders.PREFIX))
                .toList();
        return queues.stream()
                .filter(queue -> partition.equals(Integer.toString(queue.partition())))
                // The letter may have short names and this login full ones, or the other way round.
                .filter(queue -> shortens(group, queue.topic(), namedGroup, namedTopic)
                        || shortens(namedGroup, namedTopic, group, queue.topic()))
                .findAny()
                .map(queue ->
                        new ProducerRecord<>(queue.topic(), queue.partition(), letter.key(), letter.value(), own));
    }

    /** Whether the second pair of names is the first, with or without its tenant. */
    private static boolean shortens(String group, String topic, String shortGroup, String shortTopic) {
        String prefix = group.equals(shortGroup) ? "" : group.substring(0, group.indexOf('.') + 1);
        return group.equals(prefix + shortGroup) && topic.equals(prefix + shortTopic);
    }

    private static String header(StoredMessage letter, String key) {
        return letter.headers().lastHeader(key) instanceof Header header && header.value() != null
                ? new String(header.value(), UTF_8)
                : "";
    }
}

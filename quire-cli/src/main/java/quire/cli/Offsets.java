package quire.cli;

import static quire.cli.KafkaClients.await;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Offsets of partitions from many topics, in the order that people read them. */
final class Offsets {
    static final Comparator<TopicPartition> ORDER =
            Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition);

    private Offsets() {}

    static Map<TopicPartition, Long> committed(Admin admin, String group) throws InterruptedException {
        return of(await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()));
    }

    static Map<TopicPartition, Long> of(Map<TopicPartition, OffsetAndMetadata> commits) {
        Map<TopicPartition, Long> offsets = new TreeMap<>(ORDER);
        commits.forEach((partition, committed) -> offsets.put(partition, committed.offset()));
        return offsets;
    }

    static Map<TopicPartition, Long> at(OffsetSpec place, Admin admin, Collection<TopicPartition> partitions)
            throws InterruptedException {
        Map<TopicPartition, Long> offsets = new TreeMap<>(ORDER);
        await(admin.listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> place)))
                        .all())
                .forEach((partition, found) -> offsets.put(partition, found.offset()));
        return offsets;
    }
}

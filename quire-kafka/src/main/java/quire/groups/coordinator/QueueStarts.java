package quire.groups.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.apache.kafka.server.share.persister.PartitionFactory;
import org.apache.kafka.server.share.persister.PartitionStateData;
import org.apache.kafka.server.share.persister.TopicData;
import quire.feature.queues.QueueOrder;
import quire.kafka.QueueStart;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * Says where a share group's queues start.
 *
 * @param started the partitions in which it has been started so far, by topic
 */
record QueueStarts(Catalog catalog, String groupId, Map<Uuid, Set<Integer>> started) {
    private static final long NO_OFFSET = -1;

    /** A partition that is added to a topic which the group reads has no message from before the group. */
    QueueOrder startOf(Topic topic, int index) {
        String setting = catalog.groups()
                .of(groupId)
                .values()
                .getOrDefault(GroupConfig.SHARE_AUTO_OFFSET_RESET_CONFIG, QueueStart.DEFAULT);
        return (index >= topic.firstPartitionCount() && hasStarted(topic)
                        ? QueueStart.EARLIEST
                        : QueueStart.parse(setting, System.currentTimeMillis()).orElseThrow())
                .orderFor(topic.partitionId(index));
    }

    private boolean hasStarted(Topic topic) {
        return !started.getOrDefault(TopicIds.of(topic), Set.of()).isEmpty();
    }

    /** A topic's first reset also starts the partitions that have been added so far. Any that is missing later is then younger than the group. */
    TopicData<PartitionStateData> withAddedPartitions(TopicData<PartitionStateData> named) {
        Map<Integer, PartitionStateData> all = new TreeMap<>();
        if (!named.partitions().isEmpty()
                && TopicIds.find(catalog, null, named.topicId()) instanceof Topic topic
                && !hasStarted(topic)) {
            IntStream.range(topic.firstPartitionCount(), topic.partitionCount())
                    .forEach(index -> all.put(index, PartitionFactory.newPartitionStateData(index, 0, NO_OFFSET)));
        }
        named.partitions().forEach(partition -> all.put(partition.partition(), partition));
        return new TopicData<>(named.topicId(), List.copyOf(all.values()));
    }

    /** For one of the partitions that {@link #withAddedPartitions} gives. */
    QueueOrder resetOf(Topic topic, PartitionStateData partition) {
        return partition.startOffset() == NO_OFFSET
                ? startOf(topic, partition.partition())
                : new QueueOrder(
                        topic.partitionId(partition.partition()), QueueOrder.Verb.RESET, partition.startOffset());
    }
}

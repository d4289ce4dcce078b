package quire.groups.coordinator;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.GroupConfig;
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
    /** A partition that is added to a topic which the group reads has no message from before the group. */
    QueueOrder startOf(Topic topic, int index) {
        String setting = catalog.groups()
                .of(groupId)
                .values()
                .getOrDefault(GroupConfig.SHARE_AUTO_OFFSET_RESET_CONFIG, QueueStart.DEFAULT);
        return (index >= topic.firstPartitionCount() && hasStarted(TopicIds.of(topic))
                        ? QueueStart.EARLIEST
                        : QueueStart.parse(setting, System.currentTimeMillis()).orElseThrow())
                .orderFor(topic.partitionId(index));
    }

    boolean hasStarted(Uuid topicId) {
        return !started.getOrDefault(topicId, Set.of()).isEmpty();
    }
}

package quire.groups.coordinator;

import org.apache.kafka.server.share.persister.PartitionFactory;
import java.util.TreeMap;
import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData.DeleteShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorOperationExceptionHelper;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.server.share.persister.PartitionIdData;
import org.apache.kafka.server.share.persister.PartitionStateData;
import org.apache.kafka.server.share.persister.TopicData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.Broker;
import quire.feature.queues.QueueBudget;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.kafka.Caller;
import quire.kafka.QueueStart;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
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
        if (!named.partitions().isEmpty() && TopicIds.find(catalog, null, named.topicId()) instanceof Topic topic && !hasStarted(topic)) {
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
                : new QueueOrder(topic.partitionId(partition.partition()), QueueOrder.Verb.RESET, partition.startOffset());
    }
}

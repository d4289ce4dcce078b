package quire.groups.coordinator;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import quire.broker.Broker;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.ClusterState;

/**
 * Starts the queues again that an accepted loss has taken, at their partitions' beginnings, since duplicates are the lesser harm. Only
 * the coordinator can tell such a queue from one whose group has been deleted. For the scheduler's thread.
 */
final class LostQueues {
    /** Journals take a while to settle after a loss, so one look isn't enough. */
    private static final long ROUND_NANOS = Duration.ofSeconds(10).toNanos();

    private final Set<String> checked = new HashSet<>();
    private long roundNanos = System.nanoTime();

    boolean isCheckDue(String groupId, AcceptedLosses losses) {
        if (losses.latest().isEmpty()) {
            return false;
        }
        if (System.nanoTime() - roundNanos > ROUND_NANOS) {
            roundNanos = System.nanoTime();
            checked.clear();
        }
        return checked.add(groupId);
    }

    /** @param started the partitions in which the group should have a queue */
    static CompletableFuture<?> restart(Broker broker, String groupId, long ticket, Map<Uuid, Set<Integer>> started) {
        ClusterState cluster = broker.cluster();
        List<QueueOrder> questions = started.entrySet().stream()
                .flatMap(each -> Stream.ofNullable(TopicIds.find(cluster.catalog(), null, each.getKey()))
                        .filter(cluster.acceptedLosses()::anyCameAfter)
                        .flatMap(topic -> each.getValue().stream()
                                .filter(index -> index < topic.partitionCount())
                                .map(topic::partitionId)))
                .map(id -> new QueueOrder(id, QueueOrder.Verb.DESCRIBE, 0))
                .toList();
        QueueDesk desk = broker.service(QueueDesk.class);
        return desk.order(groupId, 0, questions)
                .thenCompose(statuses -> desk.order(
                        groupId,
                        ticket,
                        statuses.values().stream()
                                .filter(status -> status.result() == QueueResult.NO_QUEUE)
                                .map(status -> new QueueOrder(status.partitionId(), QueueOrder.Verb.START, 0))
                                .toList()));
    }
}

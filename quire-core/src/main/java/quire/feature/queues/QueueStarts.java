package quire.feature.queues;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.model.metadata.Topic;

/**
 * Starts and resets a share group's queues, by one rule.
 *
 * <p>A group <b>enrols</b> in a topic before its first queue there starts, whether for a worker or for a reset. The topic's first partition
 * then records how many partitions there are. Those start where the group's setting or its reset says. Any that is added afterwards belongs
 * to the group from its beginning: it starts there unless it is reset, and until then {@link QueueAttendance} keeps compaction from its jobs.
 *
 * @param executor for the work between the two steps
 */
public record QueueStarts(QueueDesk desk, Executor executor, String group, long ticket) {
    /**
     * @param hasStarted whether the group is known to have a queue in the topic already
     * @param orders resets, or starts as the group's setting has them
     */
    public record InTopic(Topic topic, boolean hasStarted, List<QueueOrder> orders) {
        /** It counts only if none is on record. */
        private int proposedCount() {
            return hasStarted ? 0 : topic.partitionCount();
        }
    }

    /**
     * Whether a partition belongs to a group from its beginning.
     *
     * @param enrolledPartitions 0 if the group is older than cluster version 2, or an accepted loss has taken its record. Duplicates are the
     *     lesser harm, so it then counts as old as its topic.
     */
    static boolean isAddedSince(int enrolledPartitions, Topic topic, long partitionId) {
        return topic.indexOf(partitionId) >= Math.max(enrolledPartitions, topic.firstPartitionCount());
    }

    /** Gives a status for each order, by partition. If an enrolment fails, its topic's orders fail in the same way. */
    public CompletableFuture<Map<Long, QueueStatus>> carryOut(List<InTopic> topics) {
        List<QueueOrder> enrolments = topics.stream()
                .filter(each -> !each.orders().isEmpty())
                .map(each -> new QueueOrder(each.topic().partitionId(0), QueueOrder.Verb.ENROL, each.proposedCount()))
                .toList();
        return enrolments.isEmpty()
                ? order(topics, Map.of())
                : desk.order(group, ticket, enrolments).thenComposeAsync(answers -> order(topics, answers), executor);
    }

    private CompletableFuture<Map<Long, QueueStatus>> order(List<InTopic> topics, Map<Long, QueueStatus> enrolments) {
        Map<Long, QueueStatus> statuses = new LinkedHashMap<>();
        List<QueueOrder> orders = new ArrayList<>();
        for (InTopic each : topics) {
            QueueStatus enrolment = enrolments.get(each.topic().partitionId(0));
            int count = enrolment == null ? each.proposedCount() : enrolment.enrolledPartitions();
            for (QueueOrder order : each.orders()) {
                long id = order.partitionId();
                if (enrolment != null && enrolment.result() != QueueResult.OK) {
                    statuses.put(id, QueueStatus.bare(id, enrolment.result()));
                } else if (order.verb() != QueueOrder.Verb.RESET && isAddedSince(count, each.topic(), id)) {
                    orders.add(new QueueOrder(id, QueueOrder.Verb.START, count > 0 ? QueueOrder.BEGINNING : 0));
                } else {
                    orders.add(order);
                }
            }
        }
        return desk.order(group, ticket, orders).thenApply(answers -> {
            statuses.putAll(answers);
            return statuses;
        });
    }
}

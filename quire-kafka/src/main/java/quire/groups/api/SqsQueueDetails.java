package quire.groups.api;

import static quire.model.WatchedFuture.completedFuture;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.groups.coordinator.Futures;
import quire.groups.limits.ReplyBudget;
import quire.kafka.QueueDetails;
import quire.kafka.RequestContext;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * Tells Quire's own tools of SQS's queues, which have no group: the names of all, or the counts of those that are named. As in SQS's
 * API, that needs only the right to describe the topic. Any node answers. See {@link QueueDetails#markAsAboutSqs}.
 */
record SqsQueueDetails(Broker broker, RequestContext context) {
    /** About what one name takes in memory while it is listed. */
    private static final int BYTES_PER_NAME = 100;

    CompletableFuture<DescribeShareGroupOffsetsResponseGroup> describe(DescribeShareGroupOffsetsRequestGroup group) {
        var answer = new DescribeShareGroupOffsetsResponseGroup().setGroupId(group.groupId());
        QueueDetails.markAsAboutSqs(answer);
        return broker.sync()
                .thenComposeAsync(
                        isCurrent -> !isCurrent
                                ? Futures.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS)
                                : group.topics() == null ? completedFuture(names()) : counts(group),
                        context.executor())
                .handle((topics, failure) -> failure == null
                        ? answer.setTopics(topics)
                        : answer.setErrorCode(Errors.forException(failure).code()));
    }

    private List<DescribeShareGroupOffsetsResponseTopic> names() {
        Catalog catalog = broker.cluster().catalog();
        Collection<Topic> topics =
                context.caller().tenant() instanceof String tenant ? catalog.topicsOf(tenant) : catalog.topics();
        context.allowance().chargeItems(topics.size());
        List<Topic> queues = topics.stream().filter(this::isVisibleQueue).toList();
        new ReplyBudget().spend((long) BYTES_PER_NAME * queues.size());
        return queues.stream().map(SqsQueueDetails::entryOf).toList();
    }

    private CompletableFuture<List<DescribeShareGroupOffsetsResponseTopic>> counts(
            DescribeShareGroupOffsetsRequestGroup group) {
        if (group.topics().size() > QueueDetails.SQS_QUEUES_AT_ONCE) {
            return Futures.refuse(Errors.INVALID_REQUEST);
        }
        List<Topic> queues = group.topics().stream()
                .flatMap(named -> Stream.ofNullable(broker.cluster().catalog().topic(named.topicName())))
                .filter(this::isVisibleQueue)
                .toList();
        return Futures.each(context, queues, queue -> statusOf(queue).thenApply(status -> withStatus(queue, status)));
    }

    private boolean isVisibleQueue(Topic topic) {
        return SqsTopics.isQueue(topic)
                && context.caller().see(topic) != null
                && context.caller().mayOnTopic(AclOperation.DESCRIBE, topic.name());
    }

    /** A queue has no row until somebody receives from it or has it counted. */
    private CompletableFuture<QueueStatus> statusOf(Topic queue) {
        return askLeader(queue)
                .thenCompose(status -> status.result() != QueueResult.NO_QUEUE
                        ? completedFuture(status)
                        : broker.service(SqsDesk.class)
                                .count(queue, () -> SqsResult.OK)
                                .thenCompose(_ -> askLeader(queue)));
    }

    private CompletableFuture<QueueStatus> askLeader(Topic queue) {
        var order = new QueueOrder(queue.partitionId(0), QueueOrder.Verb.DESCRIBE_WITH_AGE, 0);
        return broker.service(QueueDesk.class)
                .order(queue.name(), 0, List.of(order))
                .thenApply(statuses -> Objects.requireNonNull(statuses.get(order.partitionId())));
    }

    private static DescribeShareGroupOffsetsResponseTopic withStatus(Topic queue, QueueStatus status) {
        if (status.result() != QueueResult.OK) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        }
        var partition = new DescribeShareGroupOffsetsResponsePartition();
        QueueDetails.addTo(partition, status);
        return entryOf(queue).setPartitions(List.of(partition));
    }

    private static DescribeShareGroupOffsetsResponseTopic entryOf(Topic queue) {
        return new DescribeShareGroupOffsetsResponseTopic().setTopicName(queue.name());
    }
}

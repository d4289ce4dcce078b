package quire.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeResponse;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsResponse;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DescribeShareGroupOffsetsResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ShareGroupDescribeRequest;
import org.apache.kafka.common.requests.ShareGroupDescribeResponse;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.QueueStatus;
import quire.kafka.QueueDetails;

/**
 * Asks a group's coordinator. Kafka's admin client would take in replies of any size, make objects for all that a member claims to be
 * assigned, and drop negative commits. It also sends no tagged field of ours.
 */
final class GroupCalls implements AutoCloseable {
    private final Admin admin;
    private final NodeCalls calls;
    private final List<Node> nodes = new ArrayList<>();

    GroupCalls(Admin admin, ClientFactory clients) {
        this(admin, new NodeCalls(clients));
    }

    GroupCalls(Admin admin, NodeCalls calls) {
        this.admin = admin;
        this.calls = calls;
    }

    /** Empty unless it is a consumer group, of either protocol. */
    Optional<GroupMembers> members(String group) throws InterruptedException {
        Optional<GroupMembers> modern = ifFound(group, coordinator -> {
            var request = new ConsumerGroupDescribeRequest.Builder(
                    new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group)));
            var answer = ((ConsumerGroupDescribeResponse) calls.ask(coordinator, request))
                    .data()
                    .groups()
                    .getFirst();
            Errors.forCode(answer.errorCode()).maybeThrow();
            return GroupMembers.of(answer, coordinator.id());
        });
        return modern.isPresent()
                ? modern
                : ifFound(group, coordinator -> {
                    var request = new DescribeGroupsRequest.Builder(
                            new DescribeGroupsRequestData().setGroups(List.of(group)));
                    var answer = ((DescribeGroupsResponse) calls.ask(coordinator, request))
                            .data()
                            .groups()
                            .getFirst();
                    Errors.forCode(answer.errorCode()).maybeThrow();
                    return GroupMembers.of(answer, coordinator.id());
                });
    }

    /** An offset may be negative, which is how kafkajs resets a group. A partition may be gone, after lost metadata. */
    Map<TopicPartition, OffsetFetchResponsePartitions> commits(String group) throws InterruptedException {
        var question = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(group)
                .setTopics(null);
        var request = OffsetFetchRequest.Builder.forTopicNames(
                new OffsetFetchRequestData().setGroups(List.of(question)), false);
        return ifFound(group, coordinator -> {
                    var answer = ((OffsetFetchResponse) calls.ask(coordinator, request))
                            .data()
                            .groups()
                            .getFirst();
                    Errors.forCode(answer.errorCode()).maybeThrow();
                    Map<TopicPartition, OffsetFetchResponsePartitions> commits = new HashMap<>();
                    for (var topic : answer.topics()) {
                        for (var commit : topic.partitions()) {
                            Errors.forCode(commit.errorCode()).maybeThrow();
                            commits.put(
                                    new TopicPartition(topic.name(), commit.partitionIndex()), commit.setMetadata(""));
                        }
                    }
                    return commits;
                })
                .orElse(Map.of());
    }

    /** Empty unless it is a share group. */
    Optional<Integer> workerCount(String group) throws InterruptedException {
        var request =
                new ShareGroupDescribeRequest.Builder(new ShareGroupDescribeRequestData().setGroupIds(List.of(group)));
        return ifFound(group, coordinator -> {
            var answer = ((ShareGroupDescribeResponse) calls.ask(coordinator, request))
                    .data()
                    .groups()
                    .getFirst();
            Errors.forCode(answer.errorCode()).maybeThrow();
            return answer.members().size();
        });
    }

    Map<TopicPartition, QueueStatus> queues(String group) throws InterruptedException {
        Map<TopicPartition, QueueStatus> queues = new LinkedHashMap<>();
        for (var topic : queueDetails(group).map(answer -> answer.topics()).orElse(List.of())) {
            for (var partition : topic.partitions()) {
                QueueDetails.in(partition)
                        .ifPresent(status ->
                                queues.put(new TopicPartition(topic.topicName(), partition.partitionIndex()), status));
            }
        }
        return queues;
    }

    /** Those that the login may describe. */
    List<String> sqsQueueNames() throws InterruptedException {
        return askAboutSqs(null).stream()
                .map(topic -> topic.topicName())
                .sorted()
                .toList();
    }

    /** It leaves out the names that aren't among those. */
    Map<String, QueueStatus> sqsQueues(List<String> names) throws InterruptedException {
        Map<String, QueueStatus> queues = new LinkedHashMap<>();
        for (List<String> some : names.stream()
                .gather(Gatherers.windowFixed(QueueDetails.SQS_QUEUES_AT_ONCE))
                .toList()) {
            askAboutSqs(some.stream()
                            .map(name -> new DescribeShareGroupOffsetsRequestTopic().setTopicName(name))
                            .toList())
                    .forEach(topic -> queues.put(
                            topic.topicName(),
                            QueueDetails.in(topic.partitions().getFirst()).orElseThrow()));
        }
        return queues;
    }

    /** While a node doesn't understand the question, its cluster can have no such queues. */
    private List<DescribeShareGroupOffsetsResponseTopic> askAboutSqs(
            @Nullable List<DescribeShareGroupOffsetsRequestTopic> topics) throws InterruptedException {
        var question = new DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup()
                .setGroupId("sqs")
                .setTopics(topics);
        QueueDetails.markAsAboutSqs(question);
        var request = new DescribeShareGroupOffsetsRequest.Builder(
                new DescribeShareGroupOffsetsRequestData().setGroups(List.of(question)));
        return calls.patiently(
                "the leader of an SQS queue",
                () -> {
                    var answer = ((DescribeShareGroupOffsetsResponse) calls.ask(anyNode(), request))
                            .data()
                            .groups()
                            .getFirst();
                    if (!QueueDetails.isAboutSqs(answer)) {
                        return List.of();
                    }
                    Errors.forCode(answer.errorCode()).maybeThrow();
                    return answer.topics();
                },
                nodes::clear);
    }

    /** A share group's. */
    String fullName(String group) throws InterruptedException {
        return queueDetails(group)
                .flatMap(QueueDetails::fullNameIn)
                .orElseThrow(() -> new GroupIdNotFoundException("there is no share group " + group));
    }

    private Optional<DescribeShareGroupOffsetsResponseGroup> queueDetails(String group) throws InterruptedException {
        var question = new DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup()
                .setGroupId(group)
                .setTopics(null);
        QueueDetails.askIn(question);
        var request = new DescribeShareGroupOffsetsRequest.Builder(
                new DescribeShareGroupOffsetsRequestData().setGroups(List.of(question)));
        return ifFound(group, coordinator -> {
            var answer = ((DescribeShareGroupOffsetsResponse) calls.ask(coordinator, request))
                    .data()
                    .groups()
                    .getFirst();
            Errors.forCode(answer.errorCode()).maybeThrow();
            return answer;
        });
    }

    private <T> Optional<T> ifFound(String group, Function<Node, T> question) throws InterruptedException {
        try {
            return Optional.of(askCoordinator(group, question));
        } catch (GroupIdNotFoundException _) {
            return Optional.empty();
        }
    }

    /** Throws any error that the reply holds. */
    AbstractResponse send(String group, AbstractRequest.Builder<?> request) throws InterruptedException {
        return askCoordinator(group, coordinator -> {
            AbstractResponse reply = calls.ask(coordinator, request);
            reply.errorCounts().keySet().forEach(Errors::maybeThrow);
            return reply;
        });
    }

    private <T> T askCoordinator(String group, Function<Node, T> question) throws InterruptedException {
        return calls.patiently(
                "the coordinator of group " + group, () -> question.apply(coordinatorOf(group)), nodes::clear);
    }

    private Node anyNode() throws InterruptedException {
        if (nodes.isEmpty()) {
            nodes.addAll(Answers.await(admin.describeCluster().nodes()));
            Collections.shuffle(nodes);
        }
        return nodes.stream().findFirst().orElseThrow(Errors.COORDINATOR_NOT_AVAILABLE::exception);
    }

    private Node coordinatorOf(String group) throws InterruptedException {
        var request =
                new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group)));
        var found = ((FindCoordinatorResponse) calls.ask(anyNode(), request))
                .coordinators()
                .getFirst();
        Errors.forCode(found.errorCode()).maybeThrow();
        return new Node(found.nodeId(), found.host(), found.port());
    }

    @Override
    public void close() {
        calls.close();
    }
}

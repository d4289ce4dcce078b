package quire.groups.api;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.Broker;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.groups.coordinator.GroupTurn;
import quire.groups.limits.ReplyBudget;
import quire.groups.limits.RequestLimits;
import quire.kafka.Caller;
import quire.kafka.QueueDetails;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.Topic;

/** Describing, resetting and deleting share groups' queues. */
public record ShareOffsetApis(Broker broker, Coordinator coordinator) {
    private static final int FRAME_BYTES = 2 << 20;

    /** About what one partition takes in memory while it is described. */
    private static final int BYTES_PER_PARTITION = 200;

    public List<ApiSpec> specs() {
        NameFields names = NameFields.of("groupId", "topics.topicName", "responses.topicName");
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_SHARE_GROUP_OFFSETS,
                        DescribeShareGroupOffsetsRequestData.class,
                        r -> RequiredAccess.groups(
                                        AclOperation.DESCRIBE,
                                        r.groups().stream()
                                                .map(group -> group.groupId())
                                                .toList())
                                .forEach(ResourceType.GROUP),
                        NameFields.of("groups.groupId", "groups.topics.topicName"),
                        Cost.of(FRAME_BYTES, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describe),
                ApiSpec.of(
                        ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
                        AlterShareGroupOffsetsRequestData.class,
                        r -> RequiredAccess.group(AclOperation.READ, r.groupId())
                                .andTopics(AclOperation.READ, r.topics(), topic -> topic.topicName()),
                        names,
                        Cost.of(FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL,
                        this::alter),
                ApiSpec.of(
                        ApiKeys.DELETE_SHARE_GROUP_OFFSETS,
                        DeleteShareGroupOffsetsRequestData.class,
                        r -> RequiredAccess.group(AclOperation.DELETE, r.groupId())
                                .andTopics(AclOperation.READ, r.topics(), topic -> topic.topicName()),
                        names,
                        Cost.of(FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL,
                        this::delete));
    }

    private CompletableFuture<AlterShareGroupOffsetsResponseData> alter(
            RequestContext context, AlterShareGroupOffsetsRequestData request) {
        if (QueueDetails.isRedrive(request)) {
            return redrive(context, request);
        }
        if (request.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(each -> each.partitionIndex() < 0 || each.startOffset() < 0)) {
            throw Errors.INVALID_REQUEST.exception("Partitions and offsets can't be negative.");
        }
        request.topics().forEach(topic -> RequestLimits.checkQueueTopic(topic.topicName()));
        return change(context, request.groupId(), turn -> {
            turn.admission().resetQueues(request);
            return turn.queues(broker).alterOffsets(request);
        });
    }

    /** See {@link QueueDetails#redrive}. The group's workers may be running, so its coordinator has no part in it. */
    private CompletableFuture<AlterShareGroupOffsetsResponseData> redrive(
            RequestContext context, AlterShareGroupOffsetsRequestData request) {
        var named = request.topics().size() == 1 ? request.topics().iterator().next() : null;
        if (named == null
                || named.partitions().size() != 1
                || named.partitions().getFirst().startOffset() >= 0
                || !broker.cluster().versions().allows(3)) {
            throw Errors.INVALID_REQUEST.exception("A redrive is of one partition, and needs cluster version 3.");
        }
        var partition = named.partitions().getFirst();
        if (!(context.caller().see(broker.cluster().catalog().topic(named.topicName())) instanceof Topic topic)
                || partition.partitionIndex() < 0
                || partition.partitionIndex() >= topic.partitionCount()) {
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
        }
        var order = new QueueOrder(
                topic.partitionId(partition.partitionIndex()), QueueOrder.Verb.REDRIVE, -1 - partition.startOffset());
        return broker.service(QueueDesk.class)
                .order(request.groupId(), 0, List.of(order))
                .thenApplyAsync(
                        statuses -> switch (Objects.requireNonNull(statuses.get(order.partitionId()))
                                .result()) {
                            case OK, NO_QUEUE -> new AlterShareGroupOffsetsResponseData();
                            default -> throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                        },
                        context.executor());
    }

    private CompletableFuture<DeleteShareGroupOffsetsResponseData> delete(
            RequestContext context, DeleteShareGroupOffsetsRequestData request) {
        request.setTopics(request.topics().stream()
                .filter(new TreeSet<>(Comparator.comparing(
                        DeleteShareGroupOffsetsRequestData.DeleteShareGroupOffsetsRequestTopic::topicName))::add)
                .toList());
        return change(context, request.groupId(), turn -> turn.queues(broker).deleteOffsets(request));
    }

    /** The library is first shown any topic that has just been created. */
    private <T> CompletableFuture<T> change(
            RequestContext context, String groupId, Function<GroupTurn, CompletableFuture<T>> step) {
        if (context.caller().namespace().toShort(groupId).isEmpty() || !RequestLimits.isGroupId(groupId)) {
            throw Errors.INVALID_GROUP_ID.exception();
        }
        if (coordinator.isOutOfSpace(groupId)) {
            throw Errors.COORDINATOR_NOT_AVAILABLE.exception("The cluster's disks are full.");
        }
        return coordinator
                .learnTopics()
                .thenCompose(_ -> coordinator.ask(context.caller(), groupId, turn -> {
                    context.requireClient();
                    return step.apply(turn);
                }));
    }

    private CompletableFuture<DescribeShareGroupOffsetsResponseData> describe(
            RequestContext context, DescribeShareGroupOffsetsRequestData request) {
        if (request.groups().size() == 1
                && QueueDetails.isAboutSqs(request.groups().getFirst())) {
            return new SqsQueueDetails(broker, context)
                    .describe(request.groups().getFirst())
                    .thenApply(answer -> new DescribeShareGroupOffsetsResponseData().setGroups(List.of(answer)));
        }
        var budget = new ReplyBudget();
        return Futures.each(
                        context,
                        request.groups(),
                        group -> describe(context, group, budget).handle((topics, failure) -> {
                            var answer = new DescribeShareGroupOffsetsResponseGroup().setGroupId(group.groupId());
                            if (QueueDetails.areWantedIn(group)) {
                                QueueDetails.addFullName(answer);
                            }
                            return failure == null
                                    ? answer.setTopics(topics)
                                    : answer.setErrorCode(
                                            Errors.forException(failure).code());
                        }))
                .thenApply(groups -> new DescribeShareGroupOffsetsResponseData().setGroups(groups));
    }

    private CompletableFuture<List<DescribeShareGroupOffsetsResponseTopic>> describe(
            RequestContext context, DescribeShareGroupOffsetsRequestGroup group, ReplyBudget budget) {
        Caller caller = context.caller();
        if (!caller.mayOnGroup(AclOperation.DESCRIBE, group.groupId())) {
            return Futures.refuse(Errors.GROUP_AUTHORIZATION_FAILED);
        }
        return coordinator
                .ask(caller, group.groupId(), turn -> {
                    budget.requireRoom();
                    return turn.queues(broker).startedPartitions().thenApply(started -> {
                        Map<String, Set<Integer>> wanted = wanted(caller, group, started);
                        turn.spend(
                                budget,
                                BYTES_PER_PARTITION
                                        * wanted.values().stream()
                                                .mapToLong(Set::size)
                                                .sum());
                        return wanted;
                    });
                })
                .thenCompose(wanted -> wanted.isEmpty()
                        ? completedFuture(List.of())
                        : completedFuture(wanted)
                                .thenComposeAsync(_ -> ask(context, group, wanted), context.executor()));
    }

    private Map<String, Set<Integer>> wanted(
            Caller caller, DescribeShareGroupOffsetsRequestGroup group, Map<Uuid, Set<Integer>> started) {
        Map<String, Set<Integer>> wanted = new TreeMap<>();
        if (group.topics() != null) {
            group.topics()
                    .forEach(topic -> wanted.computeIfAbsent(topic.topicName(), _ -> new TreeSet<>())
                            .addAll(topic.partitions()));
        } else {
            started.forEach((id, indexes) -> {
                if (TopicIds.find(broker.cluster().catalog(), null, id) instanceof Topic topic
                        && caller.mayOnTopic(AclOperation.DESCRIBE, topic.name())) {
                    Set<Integer> all = new TreeSet<>(indexes);
                    if (QueueDetails.areWantedIn(group)) {
                        IntStream.range(topic.firstPartitionCount(), topic.partitionCount())
                                .forEach(all::add);
                    }
                    wanted.put(topic.name(), all);
                }
            });
        }
        return wanted;
    }

    private CompletableFuture<List<DescribeShareGroupOffsetsResponseTopic>> ask(
            RequestContext context, DescribeShareGroupOffsetsRequestGroup group, Map<String, Set<Integer>> wanted) {
        List<DescribeShareGroupOffsetsResponseTopic> topics = new ArrayList<>();
        Map<Long, DescribeShareGroupOffsetsResponsePartition> byId = new LinkedHashMap<>();
        wanted.forEach((name, indexes) -> {
            boolean isAllowed = context.caller().mayOnTopic(AclOperation.DESCRIBE, name);
            Topic topic = isAllowed ? broker.cluster().catalog().topic(name) : null;
            topics.add(new DescribeShareGroupOffsetsResponseTopic()
                    .setTopicName(name)
                    .setTopicId(topic == null ? Uuid.ZERO_UUID : TopicIds.of(topic)));
            for (int index : indexes) {
                var entry = new DescribeShareGroupOffsetsResponsePartition()
                        .setPartitionIndex(index)
                        .setStartOffset(-1)
                        .setLeaderEpoch(-1)
                        .setLag(-1)
                        .setErrorCode((isAllowed ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED).code());
                topics.getLast().partitions().add(entry);
                if (topic != null && index >= 0 && index < topic.partitionCount()) {
                    byId.put(topic.partitionId(index), entry);
                }
            }
        });
        boolean wantsDetails = QueueDetails.areWantedIn(group);
        QueueOrder.Verb verb = wantsDetails ? QueueOrder.Verb.DESCRIBE_WITH_AGE : QueueOrder.Verb.DESCRIBE;
        return broker.service(QueueDesk.class)
                .order(
                        group.groupId(),
                        0,
                        byId.keySet().stream()
                                .map(id -> new QueueOrder(id, verb, 0))
                                .toList())
                .thenApplyAsync(
                        statuses -> {
                            statuses.forEach(
                                    (id, status) -> fill(Objects.requireNonNull(byId.get(id)), status, wantsDetails));
                            return topics;
                        },
                        context.executor());
    }

    /** The Java client leaves a partition with an error out, without a word. So the whole group is refused, and asked about again. */
    private static void fill(
            DescribeShareGroupOffsetsResponsePartition entry, QueueStatus status, boolean wantsDetails) {
        if (status.result() == QueueResult.OK) {
            entry.setStartOffset(status.startOffset()).setLag(status.unfinished());
            if (wantsDetails) {
                QueueDetails.addTo(entry, status);
            }
        } else if (status.result() != QueueResult.NO_QUEUE) {
            throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
        } else if (wantsDetails && (status.waiting() > 0 || status.totals().expired() > 0)) {
            QueueDetails.addTo(entry, status);
        }
    }
}

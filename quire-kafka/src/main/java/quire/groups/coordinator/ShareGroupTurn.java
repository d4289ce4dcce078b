package quire.groups.coordinator;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
import quire.feature.queues.QueueStarts;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.SqsTopics;
import quire.kafka.Caller;
import quire.kafka.QueueStart;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.model.WatchedFuture;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * The steps of a share group that involve its queues. The library records what is to be done, the partitions' leaders do it, and the
 * library records that in another turn. Its own service does the same through a {@code Persister}, but outside the tenant's turns,
 * and without saying whether a queue is to be started or reset.
 */
public final class ShareGroupTurn {
    private static final Logger LOG = LoggerFactory.getLogger(ShareGroupTurn.class);
    private static final String TOO_MANY = "A partition can have " + QueueBudget.MAX_GROUPS_PER_PARTITION
            + " share groups, and a tenant's queues have limited room. Delete groups that are no longer used.";

    /** With the shard's epoch, it makes tickets rise across coordinators. */
    private static final AtomicLong TICKETS = new AtomicLong();

    private final HostedShard shard;
    private final EmbeddedGroupCoordinator library;
    private final Caller caller;
    private final String groupId;
    private final Broker broker;
    private final Catalog catalog;
    private long ticket;

    ShareGroupTurn(HostedShard shard, EmbeddedGroupCoordinator library, Caller caller, String groupId, Broker broker) {
        this.shard = shard;
        this.library = library;
        this.caller = caller;
        this.groupId = groupId;
        this.broker = broker;
        this.catalog = broker.cluster().catalog();
    }

    /** A member is assigned a partition only once its queue's start has committed there. */
    public CompletableFuture<ShareGroupHeartbeatResponseData> heartbeat(
            RequestContext context, ShareGroupHeartbeatRequestData request, int promptMillis) {
        if (request.memberEpoch() == 0) {
            shard.queueChanges.requireNoAdministration(groupId);
        }
        if (request.memberEpoch() >= 0 && request.subscribedTopicNames() != null) {
            requireNoSqsName(request.subscribedTopicNames());
        }
        Map<Uuid, Set<Integer>> started = new HashMap<>();
        return write(state -> {
                    if (request.memberEpoch() == 0
                            && shard.group(groupId) instanceof ShareGroup group
                            && group.isEmpty()
                            && state.initializedShareGroupPartitions(groupId).isEmpty()) {
                        shard.queueChanges.requireNoInheritedDeletion();
                    }
                    var result = state.shareGroupHeartbeat(EmbeddedGroupCoordinator.caller(context), request);
                    if (result.response().getValue().isPresent()
                            || (request.memberEpoch() >= 0
                                    && shard.lostQueues.isCheckDue(
                                            groupId, broker.cluster().acceptedLosses()))) {
                        started.putAll(state.initializedShareGroupPartitions(groupId));
                        takeTicket();
                        shard.queueChanges.beginStart(groupId);
                    }
                    if (!result.records().isEmpty() && request.memberEpoch() >= 0) {
                        // The group is changing, and each further step waits for a heartbeat.
                        result.response().getKey().setHeartbeatIntervalMs(promptMillis);
                    }
                    return result;
                })
                .whenComplete((result, failure) -> {
                    if (ticket != 0 && failure != null) {
                        shard.queueChanges.endStart(groupId);
                    } else if (ticket != 0 && result.getValue().isEmpty()) {
                        var _ = endingStart(LostQueues.restart(broker, groupId, ticket, started));
                    }
                })
                .thenCompose(result -> result.getValue()
                        .map(wanted -> endingStart(
                                        start(wanted.groupTopicPartitionData().topicsData(), started))
                                .thenApply(_ -> result.getKey()))
                        .orElseGet(() -> completedFuture(result.getKey())));
    }

    /** Before anything is saved. A group that was there before the SQS queue may go on with its other topics. */
    private void requireNoSqsName(List<String> topics) {
        if (catalog.topic(groupId) instanceof Topic topic
                && SqsTopics.isQueue(topic)
                && (topics.contains(groupId) || shard.group(groupId) == null)) {
            throw Errors.INVALID_REQUEST.exception("An SQS queue has this name, so no share group can."
                    + " Receive its messages through SQS's API, or read its topic with a group of another name.");
        }
    }

    private CompletableFuture<?> endingStart(CompletableFuture<?> start) {
        return start.whenComplete((_, _) -> shard.queueChanges.endStart(groupId));
    }

    /** It syncs first, since the group's settings were often made just before, through another node. The next heartbeat repeats what fails. */
    private CompletableFuture<Void> start(List<TopicData<PartitionStateData>> topics, Map<Uuid, Set<Integer>> started) {
        return broker.sync()
                .thenComposeAsync(
                        isCurrent -> isCurrent
                                ? startBySetting(topics, started)
                                : completedFuture(Map.<Long, QueueStatus>of()),
                        lane())
                .thenCompose(statuses -> recordStarts(topics, statuses).thenRun(() -> {
                    // The error ends a worker, which one added partition must not do to the others.
                    if (topics.stream()
                            .anyMatch(topic -> !hasStarted(topic, started)
                                    && errorOf(topic, statuses) == Errors.POLICY_VIOLATION)) {
                        throw Errors.GROUP_MAX_SIZE_REACHED.exception(TOO_MANY);
                    }
                }));
    }

    private CompletableFuture<Map<Long, QueueStatus>> startBySetting(
            List<TopicData<PartitionStateData>> topics, Map<Uuid, Set<Integer>> started) {
        String setting = catalog.groups()
                .of(groupId)
                .values()
                .getOrDefault(GroupConfig.SHARE_AUTO_OFFSET_RESET_CONFIG, QueueStart.DEFAULT);
        QueueStart start = QueueStart.parse(setting, System.currentTimeMillis()).orElseThrow();
        return order(topics, started, (partitionId, _) -> start.orderFor(partitionId));
    }

    private static boolean hasStarted(TopicData<?> topic, Map<Uuid, Set<Integer>> started) {
        return !started.getOrDefault(topic.topicId(), Set.of()).isEmpty();
    }

    private Executor lane() {
        return library.scheduler().laneOf(Topic.tenantOf(groupId));
    }

    /**
     * A topic's partitions count as started only if all are. Some may have queues all the
     * same, so the topic itself is recorded, for a deletion to find.
     */
    private CompletableFuture<Void> recordStarts(
            List<TopicData<PartitionStateData>> topics, Map<Long, QueueStatus> statuses) {
        Map<Uuid, Set<Integer>> started = new HashMap<>();
        Map<Uuid, Set<Integer>> failed = new HashMap<>();
        return inNextTurn(() -> {
            for (TopicData<PartitionStateData> topic : topics) {
                Set<Integer> indexes = topic.partitions().stream()
                        .map(PartitionStateData::partition)
                        .collect(Collectors.toSet());
                started.put(topic.topicId(), Set.of());
                (errorOf(topic, statuses) == Errors.NONE ? started : failed).put(topic.topicId(), indexes);
            }
            return shard.group(groupId) instanceof ShareGroup
                    ? WatchedFuture.allOf(
                            write(state -> state.initializeShareGroupState(groupId, started)),
                            write(state -> state.uninitializeShareGroupState(groupId, failed)))
                    : completedFuture(null);
        });
    }

    public CompletableFuture<AlterShareGroupOffsetsResponseData> alterOffsets(
            AlterShareGroupOffsetsRequestData request) {
        requireNoSqsName(
                request.topics().stream().map(topic -> topic.topicName()).toList());
        return administer(() -> reset(request));
    }

    private CompletableFuture<AlterShareGroupOffsetsResponseData> reset(AlterShareGroupOffsetsRequestData request) {
        Map<Uuid, Set<Integer>> started = new HashMap<>();
        return write(state -> {
                    var result = state.alterShareGroupOffsets(groupId, request);
                    started.putAll(state.initializedShareGroupPartitions(groupId));
                    return result;
                })
                .thenCompose(result -> {
                    List<TopicData<PartitionStateData>> topics =
                            result.getValue().groupTopicPartitionData().topicsData();
                    return order(
                                    topics,
                                    started,
                                    (partitionId, offset) -> new QueueOrder(partitionId, QueueOrder.Verb.RESET, offset))
                            .thenCompose(statuses -> recordStarts(topics, statuses)
                                    .thenApply(_ -> {
                                        for (var topic : result.getKey().responses()) {
                                            topic.partitions().stream()
                                                    .filter(partition -> partition.errorCode() == Errors.NONE.code())
                                                    .forEach(partition -> {
                                                        Errors error = errorOf(
                                                                topic.topicId(), partition.partitionIndex(), statuses);
                                                        partition
                                                                .setErrorCode(error.code())
                                                                .setErrorMessage(
                                                                        error == Errors.POLICY_VIOLATION
                                                                                ? TOO_MANY
                                                                                : null);
                                                    });
                                        }
                                        return result.getKey();
                                    }));
                });
    }

    public CompletableFuture<DeleteShareGroupOffsetsResponseData> deleteOffsets(
            DeleteShareGroupOffsetsRequestData request) {
        return administer(() -> dropTopics(request));
    }

    private CompletableFuture<DeleteShareGroupOffsetsResponseData> dropTopics(
            DeleteShareGroupOffsetsRequestData request) {
        return write(state -> state.initiateDeleteShareGroupOffsets(groupId, request))
                .thenCompose(begun -> {
                    if (begun.topLevelErrorCode() != Errors.NONE.code()) {
                        throw Errors.forCode(begun.topLevelErrorCode()).exception(begun.topLevelErrorMessage());
                    }
                    List<DeleteShareGroupOffsetsResponseTopic> refused =
                            new ArrayList<>(Objects.requireNonNullElse(begun.errorTopicResponseList(), List.of()));
                    if (begun.deleteStateRequestParameters() == null) {
                        return completedFuture(new DeleteShareGroupOffsetsResponseData().setResponses(refused));
                    }
                    List<TopicData<PartitionIdData>> topics = begun.deleteStateRequestParameters()
                            .groupTopicPartitionData()
                            .topicsData();
                    return drop(topics)
                            .thenCompose(_ -> inNextTurn(() -> {
                                Map<Uuid, String> names = topics.stream()
                                        .flatMap(topic ->
                                                Stream.ofNullable(TopicIds.find(catalog, null, topic.topicId())))
                                        .collect(Collectors.toMap(TopicIds::of, Topic::name));
                                return write(state -> state.completeDeleteShareGroupOffsets(groupId, names, refused));
                            }));
                });
    }

    /** Drops the queues of a group that has no members, and then takes the last step in the group's next turn. */
    <T> CompletableFuture<T> afterDroppingQueues(Supplier<CompletableFuture<T>> lastStep) {
        return administer(() -> dropAll().thenCompose(_ -> inNextTurn(lastStep)));
    }

    /** The library refuses the change at once if the group has members. */
    private <T> CompletableFuture<T> administer(Supplier<CompletableFuture<T>> change) {
        takeTicket();
        return shard.group(groupId) instanceof ShareGroup group && !group.isEmpty()
                ? change.get()
                : shard.queueChanges.administer(groupId, change);
    }

    private CompletableFuture<Void> dropAll() {
        return write(state -> state.sharePartitionDeleteRequests(List.of(groupId)))
                .thenCompose(requests -> {
                    var request = requests.get(groupId);
                    if (request == null) {
                        return completedFuture(null);
                    }
                    return request.getValue() == Errors.NONE
                            ? drop(request.getKey().groupTopicPartitionData().topicsData())
                            : Futures.refuse(request.getValue());
                });
    }

    /**
     * It takes all the topics' partitions, since a start that failed may have left queues in any. It drops none unless every leader answers.
     * The library remembers what is being deleted, so the client's retry finishes what fails after that.
     */
    private CompletableFuture<Void> drop(List<TopicData<PartitionIdData>> topics) {
        List<Long> ids = topics.stream()
                .flatMap(each -> Stream.ofNullable(TopicIds.find(catalog, null, each.topicId())))
                .flatMap(topic -> IntStream.range(0, topic.partitionCount()).mapToObj(topic::partitionId))
                .toList();
        return orderAll(ids, QueueOrder.Verb.DESCRIBE).thenCompose(_ -> {
            shard.queueChanges.beginDrop(groupId);
            return orderAll(ids, QueueOrder.Verb.DROP);
        });
    }

    private CompletableFuture<Void> orderAll(List<Long> partitionIds, QueueOrder.Verb verb) {
        List<QueueOrder> orders =
                partitionIds.stream().map(id -> new QueueOrder(id, verb, 0)).toList();
        return broker.service(QueueDesk.class).order(groupId, ticket, orders).thenAccept(statuses -> {
            if (statuses.values().stream()
                    .map(QueueStatus::result)
                    .anyMatch(result -> result != QueueResult.OK && result != QueueResult.NO_QUEUE)) {
                throw Errors.COORDINATOR_NOT_AVAILABLE.exception("A partition's leader didn't answer.");
            }
        });
    }

    /** The partitions in which the group has been started, by topic. */
    public CompletableFuture<Map<Uuid, Set<Integer>>> startedPartitions() {
        return shard.group(groupId) instanceof ShareGroup
                ? write(state -> new CoordinatorResult<>(List.of(), state.initializedShareGroupPartitions(groupId)))
                : completedFuture(Map.of());
    }

    private interface Wording {
        QueueOrder orderFor(long partitionId, long requestedOffset);
    }

    private CompletableFuture<Map<Long, QueueStatus>> order(
            List<TopicData<PartitionStateData>> topics, Map<Uuid, Set<Integer>> started, Wording wording) {
        List<QueueStarts.InTopic> wanted = new ArrayList<>();
        for (TopicData<PartitionStateData> each : topics) {
            if (TopicIds.find(catalog, null, each.topicId()) instanceof Topic topic) {
                List<QueueOrder> orders = each.partitions().stream()
                        .map(partition ->
                                wording.orderFor(topic.partitionId(partition.partition()), partition.startOffset()))
                        .toList();
                wanted.add(new QueueStarts.InTopic(topic, hasStarted(each, started), orders));
            }
        }
        return new QueueStarts(broker.service(QueueDesk.class), lane(), groupId, ticket).carryOut(wanted);
    }

    private Errors errorOf(TopicData<PartitionStateData> topic, Map<Long, QueueStatus> statuses) {
        return topic.partitions().stream()
                .map(partition -> errorOf(topic.topicId(), partition.partition(), statuses))
                .filter(error -> error != Errors.NONE)
                .findFirst()
                .orElse(Errors.NONE);
    }

    private Errors errorOf(Uuid topicId, int index, Map<Long, QueueStatus> statuses) {
        if (!(TopicIds.find(catalog, null, topicId) instanceof Topic topic)
                || !(statuses.get(topic.partitionId(index)) instanceof QueueStatus status)) {
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }
        return switch (status.result()) {
            case OK -> Errors.NONE;
            case TOO_MANY -> Errors.POLICY_VIOLATION;
            default -> Errors.REQUEST_TIMED_OUT;
        };
    }

    /** In the turn in which the library decides on the orders, so that tickets rise in the same order as its decisions. */
    private void takeTicket() {
        ticket = ((long) shard.log.epoch() << 32) + TICKETS.incrementAndGet();
    }

    private <T> CompletableFuture<T> inNextTurn(Supplier<CompletableFuture<T>> step) {
        return shard.ask(caller, groupId, false, _ -> step.get());
    }

    private <T> CompletableFuture<T> write(
            Function<GroupCoordinatorShard, CoordinatorResult<T, CoordinatorRecord>> operation) {
        return library.runtime()
                .scheduleWriteOperation("share-group", shard.partition, operation::apply)
                .exceptionallyCompose(failure -> CoordinatorOperationExceptionHelper.handleOperationException(
                        "share-group",
                        "a share group",
                        failure,
                        (error, message) -> WatchedFuture.failedFuture(error.exception(message)),
                        LOG));
    }
}

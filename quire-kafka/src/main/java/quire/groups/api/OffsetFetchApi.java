package quire.groups.api;

import static quire.groups.coordinator.EmbeddedGroupCoordinator.caller;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.groups.coordinator.Coordinator;
import quire.groups.coordinator.Futures;
import quire.groups.coordinator.GroupTurn;
import quire.groups.limits.ReplyBudget;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** Reads committed offsets back. An answer is never lower than a commit that was confirmed before the request, but for {@link ReusedOffsets}. */
public final class OffsetFetchApi {
    /** In a reply, without its metadata. */
    private static final int PARTITION_BYTES = 20;

    private final Broker broker;
    private final Coordinator coordinator;
    private final ReusedOffsets reusedOffsets;

    public OffsetFetchApi(Broker broker, Coordinator coordinator, ReusedOffsets reusedOffsets) {
        this.broker = broker;
        this.coordinator = coordinator;
        this.reusedOffsets = reusedOffsets;
    }

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.OFFSET_FETCH,
                OffsetFetchRequestData.class,
                r -> access(r).forEach(ResourceType.GROUP).forEach(ResourceType.TOPIC),
                NameFields.of("groupId", "topics.name", "groups.groupId", "groups.topics.name")
                        .plain("topics.partitions.metadata", "groups.topics.partitions.metadata"),
                Cost.ofSurvey(4 << 20, Cost.Reply.OPEN_ENDED),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                this::fetch);
    }

    private static RequiredAccess access(OffsetFetchRequestData request) {
        if (request.groups().isEmpty()) {
            return RequiredAccess.group(AclOperation.DESCRIBE, request.groupId())
                    .andTopics(AclOperation.DESCRIBE, request.topics(), t -> t.name());
        }
        var topics = request.groups().stream()
                .filter(group -> group.topics() != null)
                .flatMap(group -> group.topics().stream())
                .toList();
        return RequiredAccess.groups(
                        AclOperation.DESCRIBE,
                        request.groups().stream().map(group -> group.groupId()).toList())
                .andTopics(AclOperation.DESCRIBE, topics, t -> TopicIds.unlessById(t.name(), t.topicId()));
    }

    private CompletableFuture<OffsetFetchResponseData> fetch(RequestContext context, OffsetFetchRequestData request) {
        short version = context.version();
        ReplyBudget budget = new ReplyBudget();
        return Futures.each(
                        context,
                        groupsOf(request, version),
                        group -> fetch(context, group, request.requireStable(), budget)
                                .thenCompose(stored -> reusedOffsets.moveBack(context, stored))
                                .thenApply(StoredCommits::asCommitted)
                                .exceptionally(failure ->
                                        OffsetFetchResponse.groupError(group, Errors.forException(failure), version)))
                .thenApply(groups ->
                        new OffsetFetchResponse.Builder(groups).build(version).data());
    }

    private static List<OffsetFetchRequestGroup> groupsOf(OffsetFetchRequestData request, short version) {
        if (version >= OffsetFetchRequest.BATCH_MIN_VERSION) {
            return request.groups();
        }
        return List.of(new OffsetFetchRequestGroup()
                .setGroupId(request.groupId())
                .setTopics(
                        request.topics() == null
                                ? null
                                : request.topics().stream()
                                        .map(topic -> asking(topic.name(), topic.partitionIndexes()))
                                        .toList()));
    }

    private CompletableFuture<OffsetFetchResponseGroup> fetch(
            RequestContext context, OffsetFetchRequestGroup group, boolean stable, ReplyBudget budget) {
        if (!context.caller().mayOnGroup(AclOperation.DESCRIBE, group.groupId())) {
            return Futures.refuse(Errors.GROUP_AUTHORIZATION_FAILED);
        }
        if (group.memberId() == null && group.memberEpoch() >= 0) {
            // The library would look the null up among the members.
            return WatchedFuture.failedFuture(Errors.UNKNOWN_MEMBER_ID.exception());
        }
        Function<GroupTurn, CompletableFuture<OffsetFetchResponseGroup>> question = turn -> {
            budget.requireRoom();
            Set<TopicPartition> unstable = stable ? turn.unstableOffsets() : Set.of();
            return (group.topics() == null
                            ? fetchAll(turn.library(), context, group, stable, unstable)
                            : fetchListed(turn.library(), context, group, stable))
                    .thenApply(answer -> {
                        turn.spend(budget, sizeOf(answer));
                        return unstable.isEmpty() ? answer : withheld(unstable, answer);
                    });
        };
        // A listing leaves out what its caller may not see, and this node may not have heard of a grant.
        boolean allKnown = group.topics() == null
                ? context.caller().rights() == null
                : group.topics().stream().allMatch(asked -> lookUp(asked, context) != null);
        return (allKnown ? WatchedFuture.completedFuture(true) : broker.sync())
                .thenCompose(current -> current
                        ? coordinator.askOnceLoaded(context.caller(), group.groupId(), question)
                        : Futures.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS));
    }

    private static OffsetFetchResponseGroup withheld(Set<TopicPartition> unstable, OffsetFetchResponseGroup answer) {
        for (OffsetFetchResponseTopics topic : answer.topics()) {
            for (OffsetFetchResponsePartitions partition : topic.partitions()) {
                if (partition.errorCode() == Errors.NONE.code()
                        && unstable.contains(new TopicPartition(topic.name(), partition.partitionIndex()))) {
                    partition
                            .setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code())
                            .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                            .setCommittedLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH)
                            .setMetadata(OffsetFetchResponse.NO_METADATA);
                }
            }
        }
        return answer;
    }

    /** It stops reading metadata once the answer is too large anyway. */
    private static long sizeOf(OffsetFetchResponseGroup answer) {
        long bytes = 0;
        for (OffsetFetchResponseTopics topic : answer.topics()) {
            bytes += topic.name().length()
                    + (long) PARTITION_BYTES * topic.partitions().size();
            for (int i = 0; i < topic.partitions().size() && bytes <= ReplyBudget.MAX_BYTES; i++) {
                bytes += Utils.utf8Length(topic.partitions().get(i).metadata());
            }
        }
        return bytes;
    }

    /** Asks twice: only when it is given topic ids can the library leave out offsets of a name's earlier topics. */
    private CompletableFuture<OffsetFetchResponseGroup> fetchAll(
            GroupCoordinator library,
            RequestContext context,
            OffsetFetchRequestGroup group,
            boolean stable,
            Set<TopicPartition> unstable) {
        return library.fetchOffsets(caller(context), group, stable).thenCompose(stored -> {
            if (!unstable.isEmpty() && stored.errorCode() == Errors.NONE.code()) {
                addMissing(unstable, stored);
            }
            if (stored.topics().isEmpty()) {
                return WatchedFuture.completedFuture(stored);
            }
            OffsetFetchRequestGroup listed = group.duplicate()
                    .setTopics(stored.topics().stream()
                            .filter(topic -> context.caller().mayOnTopic(AclOperation.DESCRIBE, topic.name()))
                            .map(topic -> asking(
                                    topic.name(),
                                    topic.partitions().stream()
                                            .map(OffsetFetchResponsePartitions::partitionIndex)
                                            .toList()))
                            .toList());
            // A coordinator's catalog has every topic that its predecessors knew, so these need no sync.
            return fetchListed(library, context, listed, stable).thenApply(current -> withoutAbsent(current, stored));
        });
    }

    /** A partition whose first offset is pending must not seem to have none. */
    private static void addMissing(Set<TopicPartition> unstable, OffsetFetchResponseGroup stored) {
        Set<TopicPartition> missing = new HashSet<>(unstable);
        Map<String, OffsetFetchResponseTopics> topics = new TreeMap<>();
        for (OffsetFetchResponseTopics topic : stored.topics()) {
            topics.put(topic.name(), topic);
            topic.partitions().forEach(each -> missing.remove(new TopicPartition(topic.name(), each.partitionIndex())));
        }
        for (TopicPartition each : missing) {
            topics.computeIfAbsent(each.topic(), name -> new OffsetFetchResponseTopics().setName(name))
                    .partitions()
                    .add(new OffsetFetchResponsePartitions()
                            .setPartitionIndex(each.partition())
                            .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET));
        }
        stored.setTopics(List.copyOf(topics.values()));
    }

    private CompletableFuture<OffsetFetchResponseGroup> fetchListed(
            GroupCoordinator library, RequestContext context, OffsetFetchRequestGroup group, boolean stable) {
        List<OffsetFetchRequestTopics> known = new ArrayList<>();
        List<OffsetFetchResponseTopics> unknown = new ArrayList<>();
        for (OffsetFetchRequestTopics asked : group.topics()) {
            Topic topic = lookUp(asked, context);
            if (topic == null) {
                unknown.add(absent(asked, context.caller()));
            } else {
                known.add(asking(topic.name(), asked.partitionIndexes()).setTopicId(TopicIds.of(topic)));
            }
        }
        OffsetFetchRequestGroup resolved = new OffsetFetchRequestGroup()
                .setGroupId(group.groupId())
                .setMemberId(group.memberId())
                .setMemberEpoch(group.memberEpoch())
                .setTopics(known);
        return library.fetchOffsets(caller(context), resolved, stable).thenApply(answer -> {
            if (answer.errorCode() != Errors.NONE.code()) {
                return answer;
            }
            unknown.addAll(0, answer.topics());
            return answer.setTopics(unknown);
        });
    }

    private @Nullable Topic lookUp(OffsetFetchRequestTopics asked, RequestContext context) {
        return new TopicRef(asked.name(), asked.topicId())
                .in(broker.cluster().catalog(), context.caller(), AclOperation.DESCRIBE);
    }

    private static OffsetFetchRequestTopics asking(String topic, List<Integer> partitions) {
        return new OffsetFetchRequestTopics().setName(topic).setPartitionIndexes(partitions);
    }

    /** As in Kafka, an unknown name has no offsets, but an unknown id is an error. */
    private OffsetFetchResponseTopics absent(OffsetFetchRequestTopics asked, Caller caller) {
        var ref = new TopicRef(asked.name(), asked.topicId());
        Errors error = ref.isDenied(broker.cluster().catalog(), caller, AclOperation.DESCRIBE)
                ? Errors.TOPIC_AUTHORIZATION_FAILED
                : ref.isById() ? Errors.UNKNOWN_TOPIC_ID : Errors.NONE;
        return new OffsetFetchResponseTopics()
                .setName(asked.name())
                .setTopicId(asked.topicId())
                .setPartitions(new ArrayList<>(asked.partitionIndexes().stream()
                        .map(index -> new OffsetFetchResponsePartitions()
                                .setPartitionIndex(index)
                                .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                                .setMetadata(OffsetFetchResponse.NO_METADATA)
                                .setErrorCode(error.code()))
                        .toList()));
    }

    /** An offset that isn't there reads as -1, but a client may also have committed -1. */
    private OffsetFetchResponseGroup withoutAbsent(OffsetFetchResponseGroup current, OffsetFetchResponseGroup stored) {
        Set<TopicPartition> storedAsMinusOne = stored.topics().stream()
                .filter(topic -> broker.cluster().catalog().topic(topic.name()) != null)
                .flatMap(topic -> topic.partitions().stream()
                        .filter(OffsetFetchApi::isMinusOne)
                        .map(partition -> new TopicPartition(topic.name(), partition.partitionIndex())))
                .collect(Collectors.toSet());
        for (OffsetFetchResponseTopics topic : current.topics()) {
            topic.partitions()
                    .removeIf(partition -> isMinusOne(partition)
                            && !storedAsMinusOne.contains(
                                    new TopicPartition(topic.name(), partition.partitionIndex())));
        }
        return current.setTopics(current.topics().stream()
                .filter(topic -> !topic.partitions().isEmpty())
                .toList());
    }

    private static boolean isMinusOne(OffsetFetchResponsePartitions partition) {
        return partition.committedOffset() == OffsetFetchResponse.INVALID_OFFSET;
    }
}

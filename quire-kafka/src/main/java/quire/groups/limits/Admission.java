package quire.groups.limits;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.modern.ModernGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupMember;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/**
 * Decides whether a request may add to a group, just before the library acts on it. Each method throws the error for the
 * client. What adds nothing is never refused, so a tenant at its limit can still commit, leave and delete.
 */
public final class Admission {
    /** About the value of an offset's record, without its metadata. */
    private static final int OFFSET_VALUE_BYTES = 56;

    /** The library refuses longer metadata itself. */
    private static final int MAX_METADATA_CHARACTERS = 4096;

    private final GroupMemory memory;
    private final GroupCoordinatorShard shard;
    private final String groupId;
    private final String tenant;
    private final @Nullable Group group;
    private final GroupSizeLimits sizes;

    /** @param group as the library has it, with its uncommitted changes */
    public Admission(
            GroupMemory memory, Catalog catalog, GroupCoordinatorShard shard, String groupId, @Nullable Group group) {
        this.memory = memory;
        this.shard = shard;
        this.groupId = groupId;
        this.tenant = Topic.tenantOf(groupId);
        this.group = group;
        this.sizes = new GroupSizeLimits(memory, catalog, tenant);
    }

    public void commit(OffsetCommitRequestData request) {
        if (request.topics().isEmpty() || (group == null && request.generationIdOrMemberEpoch() >= 0)) {
            return;
        }
        long ifAllNew = growthIfAllNew(request, 0);
        boolean needsNoLook = group == null || memory.hasRoomToGrow(tenant, ifAllNew);
        requireRoom(0, needsNoLook ? ifAllNew : growth(request));
    }

    /** Pending offsets lie beside the stored ones, and each names its transaction. That passes, so only what will stay counts as growth. */
    public void commitInTransaction(OffsetCommitRequestData request, String transactionalId) {
        long pendingBytes = growthIfAllNew(request, Footprint.ELEMENT + 2 * lengthOf(transactionalId));
        if (group == null || memory.hasRoomToGrow(tenant, pendingBytes)) {
            requireRoom(0, pendingBytes);
        } else {
            requireRoom(0, growth(request));
            memory.requireRoomForUpkeep(tenant, pendingBytes);
        }
    }

    private static long growthIfAllNew(OffsetCommitRequestData request, long extraBytesEach) {
        long bytes = 0;
        for (OffsetCommitRequestTopic topic : request.topics()) {
            for (OffsetCommitRequestPartition partition : topic.partitions()) {
                bytes += growth(topic.name(), partition, null) + extraBytesEach;
            }
        }
        return bytes;
    }

    private long growth(OffsetCommitRequestData request) {
        long bytes = 0;
        for (OffsetCommitRequestTopic topic : request.topics()) {
            var asked = new OffsetFetchRequestTopics()
                    .setName(topic.name())
                    .setPartitionIndexes(topic.partitions().stream()
                            .map(OffsetCommitRequestPartition::partitionIndex)
                            .toList());
            var question = new OffsetFetchRequestGroup().setGroupId(groupId).setTopics(List.of(asked));
            var stored = shard.fetchOffsets(question, Long.MAX_VALUE)
                    .topics()
                    .getFirst()
                    .partitions()
                    .iterator();
            for (OffsetCommitRequestPartition partition : topic.partitions()) {
                bytes += growth(topic.name(), partition, stored.next());
            }
        }
        return bytes;
    }

    private static long growth(
            String topic, OffsetCommitRequestPartition partition, @Nullable OffsetFetchResponsePartitions stored) {
        String metadata = partition.committedMetadata();
        if (metadata != null && metadata.length() > MAX_METADATA_CHARACTERS) {
            return 0;
        }
        if (stored == null || stored.committedOffset() == OffsetFetchResponse.INVALID_OFFSET) {
            return Footprint.ofIndexEntry(topic.length() + Long.BYTES) + offsetBytes(metadata);
        }
        return Math.max(offsetBytes(metadata) - offsetBytes(stored.metadata()), 0);
    }

    private static long offsetBytes(@Nullable String metadata) {
        return Footprint.ofRecord(
                CoordinatorRecordType.OFFSET_COMMIT.id(),
                OFFSET_VALUE_BYTES + (metadata == null ? 0 : Utils.utf8Length(metadata)));
    }

    public void join(Caller caller, JoinGroupRequestData request) {
        long bytes = Footprint.ofClassicMember(request.protocols());
        if (group instanceof ConsumerGroup modern && !modern.isEmpty()) {
            List<String> topics = sizes.topicsOf(request.protocols());
            new ClassicMembers(caller).checkJoin(request.protocols());
            ConsumerGroupMember known = memberOf(modern, request.memberId(), request.groupInstanceId());
            sizes.checkSubscription(modern, known, topics, "");
            admitMember(known == null, memberRecordBytes(bytes) + topicBytes(modern, topics));
            return;
        }
        ClassicGroup classic = group instanceof ClassicGroup existing ? existing : null;
        String memberId = request.memberId();
        if (!memberId.isEmpty() && group instanceof ConsumerGroup) {
            // The library says the same, but first forgets the group without deleting its records.
            throw Errors.UNKNOWN_MEMBER_ID.exception();
        }
        if (classic != null && memberId.isEmpty() && classic.hasStaticMember(request.groupInstanceId())) {
            memberId = classic.staticMemberId(request.groupInstanceId());
        }
        if (memberId.isEmpty() || (classic != null && classic.isPendingMember(memberId))) {
            sizes.checkClassicMember(classic, memberId, request.protocols());
            sizes.checkRoomForMember(memberId.isEmpty() ? group : null);
            requireRoom(memberId.isEmpty() ? 1 : 0, bytes);
        } else if (classic != null && classic.hasMember(memberId)) {
            sizes.checkClassicMember(classic, memberId, request.protocols());
            long before = Footprint.ofClassicMember(classic.member(memberId).supportedProtocols());
            // A static member that comes back leaves its earlier timer behind.
            memory.requireRoomForUpkeep(
                    tenant, bytes - before + (request.memberId().isEmpty() ? Footprint.MEMBER : 0));
        }
    }

    /** The leader's request makes the group's record. */
    public void sync(SyncGroupRequestData request) {
        if (group instanceof ClassicGroup classic && classic.isLeader(request.memberId())) {
            long valueBytes = sizes.checkRecordOf(classic, request);
            memory.requireRoomForUpkeep(
                    tenant, Footprint.ofRecord(CoordinatorRecordType.GROUP_METADATA.id(), (int) valueBytes));
        }
    }

    public void heartbeat(Caller caller, ConsumerGroupHeartbeatRequestData request) {
        ConsumerGroup modern = group instanceof ConsumerGroup existing ? existing : null;
        ConsumerGroupMember known = modern == null ? null : memberOf(modern, request.memberId(), request.instanceId());
        boolean joining = request.memberEpoch() == 0;
        if (request.memberEpoch() < 0 || (known == null && !joining)) {
            return;
        }
        List<String> topics = request.subscribedTopicNames();
        String pattern = request.subscribedTopicRegex();
        long bytes = 0;
        if (group instanceof ClassicGroup classic) {
            bytes += sizes.checkUpgrade(classic);
            new ClassicMembers(caller).checkUpgrade(classic);
        }
        if (modern == null || joining || topics != null || pattern != null || request.rackId() != null) {
            sizes.checkSubscription(modern, known, topics, pattern);
            long textBytes = lengthOf(request.rackId()) + lengthOf(pattern) + (joining ? Footprint.MEMBER : 0);
            bytes += memberRecordBytes(textBytes + (topics == null ? 0 : lengthOf(topics)));
            admitMember(known == null, bytes + (topics == null ? 0 : topicBytes(modern, topics)));
        } else if (modern.assignmentEpoch() < modern.groupEpoch() || modern.hasMetadataExpired(0)) {
            // An assignment is about to be made, perhaps for topics that weren't there when the members joined.
            sizes.checkSubscription(modern, known, null, null);
            memory.requireRoomForUpkeep(tenant, 1);
        }
    }

    public void heartbeat(ShareGroupHeartbeatRequestData request) {
        ShareGroup shared = group instanceof ShareGroup existing ? existing : null;
        ShareGroupMember known = shared == null ? null : shared.members().get(request.memberId());
        List<String> topics = request.subscribedTopicNames();
        if (request.memberEpoch() < 0 || (known == null && request.memberEpoch() > 0)) {
            return;
        }
        if (topics != null) {
            sizes.checkSubscription(shared, known, topics);
            long bytes = memberRecordBytes(lengthOf(request.rackId()) + Footprint.MEMBER + lengthOf(topics));
            admitMember(known == null, bytes + topicBytes(shared, topics));
        } else if (shared != null
                && (request.rackId() != null
                        || shared.assignmentEpoch() < shared.groupEpoch()
                        || shared.hasMetadataExpired(0))) {
            memory.requireRoomForUpkeep(tenant, 1 + memberRecordBytes(lengthOf(request.rackId())));
        }
    }

    public void resetQueues(AlterShareGroupOffsetsRequestData request) {
        Set<Uuid> started = shard.initializedShareGroupPartitions(groupId).keySet();
        long bytes = request.topics().stream()
                .mapToLong(topic -> Footprint.SUBSCRIBED_TOPIC
                        + (long) Footprint.ELEMENT * topic.partitions().size())
                .sum();
        if (started.isEmpty()) {
            requireRoom(0, bytes);
        } else {
            memory.requireRoomForUpkeep(tenant, bytes);
        }
    }

    /** Whether the group can take in the topics that its patterns have been found to match. */
    public boolean hasRoomFor(Map<?, ?> matchesByPattern) {
        if (!(group instanceof ConsumerGroup modern)) {
            return true;
        }
        long bytes = 0;
        for (Map.Entry<?, ?> matches : matchesByPattern.entrySet()) {
            var before =
                    modern.resolvedRegularExpression((String) matches.getKey()).orElse(ResolvedRegularExpression.EMPTY);
            List<String> added = new ArrayList<>(((ResolvedRegularExpression) matches.getValue()).topics());
            added.removeAll(before.topics());
            bytes += added.isEmpty() ? 0 : memberRecordBytes(lengthOf(added)) + topicBytes(modern, added);
        }
        return bytes == 0 || memory.hasRoomForUpkeep(tenant, bytes);
    }

    private void admitMember(boolean isNew, long bytes) {
        if (isNew) {
            sizes.checkRoomForMember(group);
            requireRoom(1, bytes);
        } else {
            memory.requireRoomForUpkeep(tenant, bytes);
        }
    }

    private void requireRoom(int members, long bytes) {
        memory.requireRoom(
                tenant, group == null ? 1 : 0, members, bytes + (group == null ? Footprint.ofGroup(groupId) : 0));
    }

    private static @Nullable ConsumerGroupMember memberOf(
            ConsumerGroup group, String memberId, @Nullable String instanceId) {
        return instanceId != null && group.hasStaticMember(instanceId)
                ? group.staticMember(instanceId)
                : group.members().get(memberId);
    }

    private static long memberRecordBytes(long valueBytes) {
        return Footprint.ofRecord(CoordinatorRecordType.CONSUMER_GROUP_MEMBER_METADATA.id(), (int) valueBytes);
    }

    private static long topicBytes(@Nullable ModernGroup<?> group, List<String> topics) {
        return Footprint.SUBSCRIBED_TOPIC
                * topics.stream()
                        .filter(topic -> group == null || !group.isSubscribedToTopic(topic))
                        .count();
    }

    private static long lengthOf(List<String> names) {
        return names.stream().mapToLong(name -> 1 + lengthOf(name)).sum();
    }

    private static long lengthOf(@Nullable String text) {
        return text == null ? 0 : Utils.utf8Length(text);
    }
}

package quire.bench.side;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.utils.Utils;
import quire.bench.wire.NameStyle;

/** A group's only member, in either protocol, with the Java consumer's defaults. Each call is false if it was refused for good. */
final class LoneMember {
    private static final int SESSION_MILLIS = 45_000;
    private static final int REBALANCE_MILLIS = 300_000;
    private static final int CLASSIC_HEARTBEAT_MILLIS = 3_000;
    private static final String ASSIGNOR = "range";

    private final GroupClient client;
    private final NameStyle names;
    private final String groupId;
    private final MetadataResponseTopic topic;
    private final List<Integer> partitions;
    private final boolean isClassic;
    private String memberId;
    private int epoch;
    private int heartbeatMillis = CLASSIC_HEARTBEAT_MILLIS;

    LoneMember(GroupClient client, NameStyle names, String groupId, MetadataResponseTopic topic, boolean isClassic) {
        this.client = client;
        this.names = names;
        this.groupId = groupId;
        this.topic = topic;
        this.isClassic = isClassic;
        partitions = topic.partitions().stream()
                .map(MetadataResponsePartition::partitionIndex)
                .toList();
        memberId = isClassic ? "" : Uuid.randomUuid().toString();
    }

    long heartbeatNanos() {
        return TimeUnit.MILLISECONDS.toNanos(heartbeatMillis);
    }

    boolean join() {
        if (!isClassic) {
            return send(consumerHeartbeat()
                    .setRebalanceTimeoutMs(REBALANCE_MILLIS)
                    .setSubscribedTopicNames(List.of(names.say(topic.name())))
                    .setTopicPartitions(List.of()));
        }
        Errors answer = sendJoin();
        return (answer == Errors.MEMBER_ID_REQUIRED ? sendJoin() : answer) == Errors.NONE && sync();
    }

    private Errors sendJoin() {
        var request = new JoinGroupRequestData()
                .setGroupId(names.say(groupId))
                .setMemberId(memberId)
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(REBALANCE_MILLIS)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        var subscription = ConsumerProtocol.serializeSubscription(new Subscription(List.of(names.say(topic.name()))));
        request.protocols()
                .add(new JoinGroupRequestProtocol().setName(ASSIGNOR).setMetadata(Utils.toArray(subscription)));
        var joined = client.call(request, JoinGroupResponseData::new, JoinGroupResponseData::errorCode);
        memberId = joined.memberId();
        epoch = joined.generationId();
        return Errors.forCode(joined.errorCode());
    }

    private boolean sync() {
        var all = ConsumerProtocol.serializeAssignment(new Assignment(partitions.stream()
                .map(index -> new TopicPartition(names.say(topic.name()), index))
                .toList()));
        var request = new SyncGroupRequestData()
                .setGroupId(names.say(groupId))
                .setMemberId(memberId)
                .setGenerationId(epoch)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setProtocolName(ASSIGNOR)
                .setAssignments(List.of(
                        new SyncGroupRequestAssignment().setMemberId(memberId).setAssignment(Utils.toArray(all))));
        return succeeds(request, SyncGroupResponseData::new, SyncGroupResponseData::errorCode);
    }

    boolean heartbeat() {
        if (!isClassic) {
            return send(consumerHeartbeat());
        }
        var request = new HeartbeatRequestData()
                .setGroupId(names.say(groupId))
                .setMemberId(memberId)
                .setGenerationId(epoch);
        return succeeds(request, HeartbeatResponseData::new, HeartbeatResponseData::errorCode);
    }

    private ConsumerGroupHeartbeatRequestData consumerHeartbeat() {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(names.say(groupId))
                .setMemberId(memberId)
                .setMemberEpoch(epoch);
    }

    /** It takes up any assignment at once, and says so. */
    private boolean send(ConsumerGroupHeartbeatRequestData request) {
        var answer = client.call(
                request, ConsumerGroupHeartbeatResponseData::new, ConsumerGroupHeartbeatResponseData::errorCode);
        if (answer.errorCode() != Errors.NONE.code()) {
            return false;
        }
        epoch = answer.memberEpoch();
        heartbeatMillis = answer.heartbeatIntervalMs();
        return answer.assignment() == null
                || send(consumerHeartbeat()
                        .setTopicPartitions(answer.assignment().topicPartitions().stream()
                                .map(given -> new TopicPartitions()
                                        .setTopicId(given.topicId())
                                        .setPartitions(given.partitions()))
                                .toList()));
    }

    /** Offset 0 of every partition, since nothing is ever written to them. */
    boolean commit() {
        var offsets = partitions.stream()
                .map(index -> new OffsetCommitRequestPartition().setPartitionIndex(index))
                .toList();
        var request = new OffsetCommitRequestData()
                .setGroupId(names.say(groupId))
                .setMemberId(memberId)
                .setGenerationIdOrMemberEpoch(epoch)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName(names.say(topic.name()))
                        .setPartitions(offsets)));
        return succeeds(
                request,
                OffsetCommitResponseData::new,
                answer -> answer.topics().getFirst().partitions().stream()
                        .mapToInt(OffsetCommitResponsePartition::errorCode)
                        .filter(code -> code != 0)
                        .findFirst()
                        .orElse(0));
    }

    /** If this is refused, the member's session runs out instead. */
    void leave() {
        if (isClassic) {
            var request = new LeaveGroupRequestData()
                    .setGroupId(names.say(groupId))
                    .setMembers(List.of(new MemberIdentity().setMemberId(memberId)));
            client.call(request, LeaveGroupResponseData::new, LeaveGroupResponseData::errorCode);
        } else {
            client.call(
                    consumerHeartbeat().setMemberEpoch(ConsumerGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH),
                    ConsumerGroupHeartbeatResponseData::new,
                    ConsumerGroupHeartbeatResponseData::errorCode);
        }
    }

    private <T extends ApiMessage> boolean succeeds(ApiMessage request, Supplier<T> empty, ToIntFunction<T> errorCode) {
        return errorCode.applyAsInt(client.call(request, empty, errorCode)) == Errors.NONE.code();
    }
}

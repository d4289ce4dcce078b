package quire.admin;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;
import quire.kafka.quota.RecentRefusals;

/**
 * A redrive's membership of the consumer group that keeps its place. All redrives join as the same static member, so each fences the one
 * before, which can then save nothing more.
 */
final class RedriveLedger implements AutoCloseable {
    private static final String INSTANCE = "redrive";
    private static final int SESSION_MILLIS = 60_000;

    /** The last version in which a commit can ask never to expire. */
    private static final short COMMIT_VERSION = 4;

    private static final Duration FOR_EVER = Duration.ofDays(100 * 365);

    private final String group;
    private final GroupCalls calls;
    private JoinGroupResponseData member = new JoinGroupResponseData();

    RedriveLedger(Admin admin, ClientFactory clients, String group) {
        this.group = group;
        var settings = new HashMap<>(clients.adminSettings());
        settings.put("client.id", RecentRefusals.REDRIVE_CLIENT_ID);
        this.calls = new GroupCalls(admin, new NodeCalls(clients, settings));
    }

    /** Afterwards, the group's offsets are final until this redrive changes them. */
    void takeOver(String topic) throws InterruptedException {
        var join = new JoinGroupRequestData()
                .setGroupId(group)
                .setGroupInstanceId(INSTANCE)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setSessionTimeoutMs(SESSION_MILLIS)
                .setRebalanceTimeoutMs(SESSION_MILLIS);
        join.protocols()
                .add(new JoinGroupRequestData.JoinGroupRequestProtocol()
                        .setName(INSTANCE)
                        .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(
                                new ConsumerPartitionAssignor.Subscription(List.of(topic))))));
        member = ((JoinGroupResponse) ask(new JoinGroupRequest.Builder(join))).data();
        ask(new SyncGroupRequest.Builder(new SyncGroupRequestData()
                .setGroupId(group)
                .setGroupInstanceId(INSTANCE)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())
                .setProtocolType(member.protocolType())
                .setProtocolName(member.protocolName())));
    }

    void keepAlive() throws InterruptedException {
        ask(new HeartbeatRequest.Builder(new HeartbeatRequestData()
                .setGroupId(group)
                .setGroupInstanceId(INSTANCE)
                .setMemberId(member.memberId())
                .setGenerationId(member.generationId())));
    }

    long newProducerId() throws InterruptedException {
        var request =
                new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE);
        return ((InitProducerIdResponse) ask(new InitProducerIdRequest.Builder(request)))
                .data()
                .producerId();
    }

    void save(TopicPartition partition, OffsetAndMetadata place) throws InterruptedException {
        var commit = new OffsetCommitRequestData()
                .setGroupId(group)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId())
                .setRetentionTimeMs(FOR_EVER.toMillis())
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(partition.topic())
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedOffset(place.offset())
                                .setCommittedMetadata(place.metadata())))));
        ask(new AbstractRequest.Builder<OffsetCommitRequest>(ApiKeys.OFFSET_COMMIT, COMMIT_VERSION) {
            @Override
            public OffsetCommitRequest build(short version) {
                return new OffsetCommitRequest(commit, version);
            }
        });
    }

    private AbstractResponse ask(AbstractRequest.Builder<?> request) throws InterruptedException {
        try {
            return calls.send(group, request);
        } catch (FencedInstanceIdException
                | UnknownMemberIdException
                | IllegalGenerationException
                | RebalanceInProgressException _) {
            throw new KafkaException("another redrive has taken over, or this one was silent for too long");
        }
    }

    @Override
    public void close() {
        try (calls) {
            if (!member.memberId().isEmpty()) {
                var self = new LeaveGroupRequestData.MemberIdentity()
                        .setMemberId(member.memberId())
                        .setGroupInstanceId(INSTANCE);
                ask(new LeaveGroupRequest.Builder(group, List.of(self)));
            }
        } catch (KafkaException _) {
            // Its session will run out, and the next redrive needn't wait for that.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}

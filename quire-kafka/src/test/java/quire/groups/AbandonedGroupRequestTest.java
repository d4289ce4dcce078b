package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.RequestCancellation;

/** The first copy of a request reaches the coordinator after its client has hung up, repeated it and gone on. */
class AbandonedGroupRequestTest {
    private static final String INSTANCE = "till-1";

    private final GroupsFixture groups = GroupsFixture.inUse();

    @AfterEach
    void stop() {
        groups.close();
    }

    @Test
    void aCommitDoesNotLowerALaterOne() {
        groups.commit(100);

        abandon(GroupsFixture.commitRequest(TOPIC, 1, 20), 9);

        assertThat(groups.committedOffset()).isEqualTo(100);
    }

    @Test
    void aDeletionOfTheGroupSparesALaterCommit() {
        groups.commit(100);

        abandon(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), 2);

        assertThat(groups.committedOffset()).isEqualTo(100);
    }

    @Test
    void aDeletionOfOffsetsSparesALaterCommit() {
        groups.commit(100);
        var deletion = new OffsetDeleteRequestData().setGroupId(GROUP);
        deletion.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));

        abandon(deletion, 0);

        assertThat(groups.committedOffset()).isEqualTo(100);
    }

    @Test
    void aJoinDoesNotFenceTheStaticMemberThatRepeatedIt() {
        JoinGroupResponseData member = groups.ask(staticJoin(), 5);

        abandon(staticJoin(), 5);

        assertThat(heartbeat(member)).isEqualTo(Errors.NONE);
    }

    /** Java's consumer ends at a join that has "timed out". */
    @Test
    void aJoinThatIsOnlyInDoubtIsToldToTryAgain() {
        groups.cancellation = () -> RequestCancellation.GONE;

        JoinGroupResponseData refusal = groups.ask(staticJoin(), 5);

        assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void aRemovalByInstanceIdSparesItsNextHolder() {
        JoinGroupResponseData member = groups.ask(staticJoin(), 5);

        abandon(
                new LeaveGroupRequestData()
                        .setGroupId(GROUP)
                        .setMembers(List.of(new MemberIdentity().setGroupInstanceId(INSTANCE))),
                3);

        assertThat(heartbeat(member)).isEqualTo(Errors.NONE);
    }

    @Test
    void aJoinDoesNotBringBackAMemberThatHasLeft() {
        var join = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId("gone")
                .setRebalanceTimeoutMs(60_000)
                .setSubscribedTopicNames(List.of(TOPIC))
                .setTopicPartitions(List.of());

        abandon(join, 1);

        ConsumerGroupHeartbeatResponseData next = groups.ask(join.setMemberId("next"), 1);
        assertThat(next.assignment().topicPartitions())
                .singleElement()
                .satisfies(topic -> assertThat(topic.partitions()).hasSize(4));
    }

    private void abandon(ApiMessage request, int version) {
        groups.cancellation = () -> RequestCancellation.GONE;
        groups.send(request, version).exceptionally(_ -> null).join();
        groups.cancellation = RequestCancellation.CERTAIN;
    }

    private static JoinGroupRequestData staticJoin() {
        return GroupRequests.joinOf(GROUP, new byte[0])
                .setGroupInstanceId(INSTANCE)
                .setRebalanceTimeoutMs(5000);
    }

    private Errors heartbeat(JoinGroupResponseData member) {
        HeartbeatResponseData response = groups.ask(
                new HeartbeatRequestData()
                        .setGroupId(GROUP)
                        .setMemberId(member.memberId())
                        .setGroupInstanceId(INSTANCE)
                        .setGenerationId(member.generationId()),
                3);
        return Errors.forCode(response.errorCode());
    }
}

package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Accepted damage may take any of a group's batches, and so bring back what its tombstones had removed. */
class LostGroupRecordsTest {
    private final GroupsFixture groups = GroupsFixture.inUse();
    private final GroupRequests requests = new GroupRequests(groups);

    @AfterEach
    void close() {
        groups.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"members change", "protocol changes", "was deleted", "was a queue"})
    void aGroupKeepsItsOffsetAndTakesNewMembersWhicheverEarlierBatchIsLost(String history) {
        switch (history) {
            case "members change" -> {
                consumeAndLeave("first");
                consumeAndLeave("second");
            }
            case "protocol changes" -> {
                consumeAndLeave("first");
                joinAsClassicAndLeave();
                consumeAndLeave("second");
                joinAsClassicAndLeave();
            }
            case "was deleted" -> {
                consumeAndLeave("first");
                assertThat(requests.delete(GROUP)).isEqualTo(Errors.NONE);
                joinAsClassicAndLeave();
            }
            default -> {
                workAndLeave();
                assertThat(requests.delete(GROUP)).isEqualTo(Errors.NONE);
                consumeAndLeave("first");
            }
        }
        int earlier = groups.shardBatches().size();
        groups.commit(7);
        var written = groups.shardBatches();

        IntStream.range(0, earlier).forEach(lost -> {
            groups.failOverWithout(written, lost);

            assertThat(groups.committedOffset()).isEqualTo(7);
            letRevivedMembersGo();
            consumeAndLeave("newcomer");
            groups.failOver();
            assertThat(groups.committedOffset()).isEqualTo(7);
        });
    }

    @Test
    void aQueueTakesWorkersWhicheverBatchOfADeletedGroupOfItsNameIsLost() {
        consumeAndLeave("first");
        groups.commit(7);
        assertThat(requests.delete(GROUP)).isEqualTo(Errors.NONE);
        int earlier = groups.shardBatches().size();
        workAndLeave();
        var written = groups.shardBatches();

        IntStream.range(0, earlier).forEach(lost -> {
            groups.failOverWithout(written, lost);

            workAndLeave();
        });
    }

    /** As their sessions' ends would. */
    private void letRevivedMembersGo() {
        var request = new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP));
        groups.<ConsumerGroupDescribeResponseData>ask(request, 1)
                .groups()
                .getFirst()
                .members()
                .forEach(member -> leave(member.memberId()));
        var classic = new DescribeGroupsRequestData().setGroups(List.of(GROUP));
        groups.<DescribeGroupsResponseData>ask(classic, 5)
                .groups()
                .getFirst()
                .members()
                .forEach(member -> leaveAsClassic(member.memberId()));
    }

    private void consumeAndLeave(String member) {
        eventually(
                () -> groups.<ConsumerGroupHeartbeatResponseData>ask(
                        GroupRequests.joining(GROUP, member).setSubscribedTopicNames(List.of(TOPIC)), 1),
                answer -> answer.assignment() != null
                        && answer.assignment().topicPartitions().stream()
                                .anyMatch(topic -> topic.partitions().size() == 4));
        leave(member);
    }

    private void leave(String member) {
        var leaving = new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId(member)
                .setMemberEpoch(-1);
        assertThat(requests.heartbeat(leaving)).isEqualTo(Errors.NONE);
    }

    private void joinAsClassicAndLeave() {
        JoinGroupResponseData joined = groups.ask(GroupRequests.joinOf(GROUP, new byte[0]), 3);
        assertThat(joined.errorCode()).isZero();
        leaveAsClassic(joined.memberId());
    }

    private void leaveAsClassic(String member) {
        var leaving = new LeaveGroupRequestData().setGroupId(GROUP).setMemberId(member);
        assertThat(groups.<LeaveGroupResponseData>ask(leaving, 2).errorCode()).isZero();
    }

    private void workAndLeave() {
        var joining = new ShareGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId("worker")
                .setSubscribedTopicNames(List.of(TOPIC));
        assertThat(groups.<ShareGroupHeartbeatResponseData>ask(joining, 1).errorCode())
                .isZero();
        assertThat(groups.<ShareGroupHeartbeatResponseData>ask(joining.setMemberEpoch(-1), 1)
                        .errorCode())
                .isZero();
    }
}

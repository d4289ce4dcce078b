package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.groups.coordinator.Shards;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.TopicIds;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

class GroupProtocolsTest {
    private static final byte[] ASSIGNMENT = {1, 2, 3};

    private final GroupsFixture groups = GroupsFixture.inUse();

    @AfterEach
    void close() {
        groups.close();
    }

    static IntStream versions() {
        return IntStream.rangeClosed(0, ApiKeys.OFFSET_COMMIT.latestVersion(false));
    }

    private static int nearest(int version, ApiKeys api) {
        return Math.clamp(version, api.oldestVersion(), api.latestVersion(false));
    }

    @ParameterizedTest
    @MethodSource("versions")
    void aClassicMemberJoinsOutlivesAFailoverAndLeaves(int version) {
        JoinGroupResponseData joined = join("", version);
        if (joined.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            joined = join(joined.memberId(), version);
        }
        SyncGroupResponseData synced = groups.ask(
                new SyncGroupRequestData()
                        .setGroupId(GROUP)
                        .setMemberId(joined.memberId())
                        .setGenerationId(joined.generationId())
                        .setProtocolType("workers")
                        .setProtocolName("plain")
                        .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setMemberId(joined.memberId())
                                .setAssignment(ASSIGNMENT))),
                nearest(version, ApiKeys.SYNC_GROUP));
        assertThat(synced.assignment()).isEqualTo(ASSIGNMENT);

        groups.failOver();

        assertThat(heartbeat(joined, version)).isEqualTo(Errors.NONE);
        DescribeGroupsResponseData described = groups.ask(
                new DescribeGroupsRequestData().setGroups(List.of(GROUP, "nobody")),
                nearest(version, ApiKeys.DESCRIBE_GROUPS));
        assertThat(described.groups().getFirst().members().getFirst().memberAssignment())
                .isEqualTo(ASSIGNMENT);
        assertThat(delete(version)).isEqualTo(Errors.NON_EMPTY_GROUP);
        assertThat(leave(joined.memberId(), version).errorCode()).isZero();
        assertThat(heartbeat(joined, version)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(list(version)).containsExactly(GROUP);
        assertThat(delete(version)).isEqualTo(Errors.NONE);
        groups.failOver();
        assertThat(list(version)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("versions")
    void anOffsetIsReadBackInEveryVersion(int version) {
        Uuid topicId = TopicIds.of(groups.topic(TOPIC));
        var commit = GroupsFixture.commitRequest(TOPIC, 1, 42);
        commit.topics().getFirst().setTopicId(topicId);
        OffsetCommitResponseData committed = groups.ask(commit, nearest(version, ApiKeys.OFFSET_COMMIT));
        assertThat(committed.topics().getFirst().partitions().getFirst().errorCode())
                .isZero();

        OffsetFetchRequestData fetch = new OffsetFetchRequestData();
        if (version < 8) {
            fetch.setGroupId(GROUP)
                    .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                            .setName(TOPIC)
                            .setPartitionIndexes(List.of(0))));
        } else {
            fetch.setGroups(List.of(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                    .setGroupId(GROUP)
                    .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                            .setName(TOPIC)
                            .setTopicId(topicId)
                            .setPartitionIndexes(List.of(0))))));
        }
        OffsetFetchResponseData fetched = groups.ask(fetch, nearest(version, ApiKeys.OFFSET_FETCH));
        assertThat(fetched.toString()).contains("committedOffset=42");
    }

    @Test
    void aMemberOfTheConsumerProtocolIsAssignedAtOnceAndAgainWhenItsTopicGrows() {
        var joined = heartbeat(joining().setSubscribedTopicNames(List.of(TOPIC)));
        assertThat(joined.assignment().topicPartitions().getFirst().partitions())
                .hasSize(4);

        groups.failOver();
        groups.broker.administer(
                List.of(new AdminCommand.GrowTopic(groups.topic(TOPIC).number(), 6)), 0);

        assertThat(nextAssignment(joined).topicPartitions().getFirst().partitions())
                .hasSize(6);
        ConsumerGroupDescribeResponseData described =
                groups.ask(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP)), 1);
        assertThat(described.groups().getFirst().members()).hasSize(1);
    }

    @Test
    void aSettledMemberThatRepeatsItsSubscriptionIsAskedBackAtKafkasPace() {
        var joined = heartbeat(joining().setSubscribedTopicNames(List.of(TOPIC)));
        assertThat(joined.heartbeatIntervalMs()).isEqualTo(250);
        var repeated = joining()
                .setMemberEpoch(joined.memberEpoch())
                .setSubscribedTopicNames(List.of(TOPIC))
                .setTopicPartitions(joined.assignment().topicPartitions().stream()
                        .map(topic -> new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                                .setTopicId(topic.topicId())
                                .setPartitions(topic.partitions()))
                        .toList());

        assertThat(heartbeat(repeated).heartbeatIntervalMs()).isEqualTo(5000);
        assertThat(heartbeat(repeated).heartbeatIntervalMs()).isEqualTo(5000);
        assertThat(heartbeat(repeated.setSubscribedTopicNames(List.of())).heartbeatIntervalMs())
                .isEqualTo(250);
    }

    @Test
    void aMemberWithoutPartitionsKeepsToItsGroupsSetting() {
        ClusterState cluster = groups.broker.cluster();
        var settings =
                new Change.PutGroupSettings(new GroupSettings(GROUP, Map.of("consumer.heartbeat.interval.ms", "1000")));
        cluster.apply(new ChangeSet(cluster.version() + 1, List.of(settings)), ClusterState.Observer.NONE);
        var request = joining().setSubscribedTopicNames(List.of("acme.missing"));

        request.setMemberEpoch(heartbeat(request).memberEpoch());

        assertThat(heartbeat(request).heartbeatIntervalMs()).isEqualTo(1000);
    }

    @Test
    void aDeletedTopicIsInNobodysAssignmentEvenBeforeTheLibraryHasHeard() {
        var joined = heartbeat(joining().setSubscribedTopicNames(List.of(TOPIC)));
        assertThat(joined.assignment().topicPartitions()).hasSize(1);
        ClusterState cluster = groups.broker.cluster();
        var deletion = new Change.RemoveTopic(groups.topic(TOPIC).number());
        cluster.apply(new ChangeSet(cluster.version() + 1, List.of(deletion)), ClusterState.Observer.NONE);

        ConsumerGroupDescribeResponseData described =
                groups.ask(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP)), 1);
        var member = described.groups().getFirst().members().getFirst();
        assertThat(member.assignment().topicPartitions()).isEmpty();
        assertThat(member.targetAssignment().topicPartitions()).isEmpty();
    }

    @Test
    void aPatternIsResolvedAgainstTheCatalog() {
        groups.broker.createTopic("other.orders", 1);
        var joined = heartbeat(joining().setSubscribedTopicRegex("acme\\..*"));

        assertThat(nextAssignment(joined).topicPartitions())
                .extracting(ConsumerGroupHeartbeatResponseData.TopicPartitions::topicId)
                .containsExactly(TopicIds.of(groups.topic(TOPIC)));
    }

    @Test
    void aJoinWaitsForItsShardToLoad() {
        groups.commit(1);
        groups.loseLeadership();
        groups.broker.damaged = true;
        groups.regainLeadership();
        CompletableFuture<JoinGroupResponseData> joined = groups.send(joinRequest(""), 3);
        groups.broker.damaged = false;

        assertThat(joined.join().errorCode()).isZero();
    }

    @Test
    void aDeposedCoordinatorDoesNotTellAMemberThatItIsUnknown() {
        groups.broker.confirmed = CompletableFuture.completedFuture(false);
        var joinedElsewhere = new JoinGroupResponseData().setMemberId("m").setGenerationId(3);

        assertThat(heartbeat(joinedElsewhere, 4)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void theCoordinatorIsWhoeverLeadsTheShardsJournal() {
        var request = new FindCoordinatorRequestData().setKey(GROUP);
        groups.loseLeadership();
        assertThat(groups.<FindCoordinatorResponseData>ask(request, 0).port()).isEqualTo(9192);

        groups.broker.setLeader(groups.journal(), JournalRow.NOBODY);
        assertThat(groups.<FindCoordinatorResponseData>ask(request, 0).errorCode())
                .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void numberedGroupsSpreadEvenlyOverTheShards() {
        Topic shards = groups.topic(InternalTopics.GROUPS);
        int[] sizes = new int[shards.partitionCount()];
        for (int number = 0; number < 30_000; number++) {
            sizes[Shards.shardOf("tenant" + number + ".workers-" + number, shards)]++;
        }

        assertThat(IntStream.of(sizes).max().orElseThrow()).isLessThan(700);
    }

    @Test
    void listingGroupsOrAskingForAShareCoordinatorCreatesNothing() {
        try (GroupsFixture unused = new GroupsFixture()) {
            assertThat(unused.<ListGroupsResponseData>ask(new ListGroupsRequestData(), 4)
                            .groups())
                    .isEmpty();
            FindCoordinatorResponseData refused = unused.ask(
                    new FindCoordinatorRequestData().setKeyType((byte) 2).setKey("queue"), 2);

            assertThat(refused.errorMessage()).contains("has no share coordinator");
            assertThat(unused.broker.cluster().catalog().topic(InternalTopics.GROUPS))
                    .isNull();
        }
    }

    private JoinGroupResponseData join(String memberId, int version) {
        return groups.ask(joinRequest(memberId), nearest(version, ApiKeys.JOIN_GROUP));
    }

    private static JoinGroupRequestData joinRequest(String memberId) {
        var protocols = new JoinGroupRequestData.JoinGroupRequestProtocolCollection();
        protocols.add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("plain"));
        return new JoinGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setSessionTimeoutMs(60_000)
                .setRebalanceTimeoutMs(60_000)
                .setProtocolType("workers")
                .setProtocols(protocols);
    }

    private Errors heartbeat(JoinGroupResponseData member, int version) {
        HeartbeatResponseData response = groups.ask(
                new HeartbeatRequestData()
                        .setGroupId(GROUP)
                        .setMemberId(member.memberId())
                        .setGenerationId(member.generationId()),
                nearest(version, ApiKeys.HEARTBEAT));
        return Errors.forCode(response.errorCode());
    }

    private LeaveGroupResponseData leave(String memberId, int version) {
        var request = new LeaveGroupRequestData().setGroupId(GROUP);
        return groups.ask(
                version < 3
                        ? request.setMemberId(memberId)
                        : request.setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId))),
                nearest(version, ApiKeys.LEAVE_GROUP));
    }

    private Errors delete(int version) {
        DeleteGroupsResponseData response = groups.ask(
                new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), nearest(version, ApiKeys.DELETE_GROUPS));
        return Errors.forCode(response.results().find(GROUP).errorCode());
    }

    private List<String> list(int version) {
        var loading = new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        return eventually(
                        () -> groups.<ListGroupsResponseData>send(
                                        new ListGroupsRequestData(), nearest(version, ApiKeys.LIST_GROUPS))
                                .exceptionally(_ -> loading)
                                .join(),
                        response -> response.errorCode() == 0)
                .groups()
                .stream()
                .map(ListGroupsResponseData.ListedGroup::groupId)
                .toList();
    }

    private static ConsumerGroupHeartbeatRequestData joining() {
        return new ConsumerGroupHeartbeatRequestData()
                .setRebalanceTimeoutMs(60_000)
                .setTopicPartitions(List.of());
    }

    private ConsumerGroupHeartbeatResponseData heartbeat(ConsumerGroupHeartbeatRequestData request) {
        ConsumerGroupHeartbeatResponseData response =
                groups.ask(request.setGroupId(GROUP).setMemberId("only"), 1);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        return response;
    }

    private ConsumerGroupHeartbeatResponseData.Assignment nextAssignment(ConsumerGroupHeartbeatResponseData last) {
        var request = new ConsumerGroupHeartbeatRequestData().setMemberEpoch(last.memberEpoch());
        return eventually(
                        () -> {
                            var response = heartbeat(request);
                            request.setMemberEpoch(response.memberEpoch());
                            return response;
                        },
                        response -> response.assignment() != null)
                .assignment();
    }
}

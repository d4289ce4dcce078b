package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member of the consumer protocol joins a classic group whose members have yet to agree on an assignor. */
class UpgradeDuringRebalanceTest {
    private final GroupsFixture groups = GroupsFixture.inUse();
    private final GroupRequests requests = new GroupRequests(groups);

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void anUpgradingMemberIsAskedToRetryUntilTheOthersHaveChangedTheirProtocol() {
        String first = newMemberId(GROUP);
        assertThat(join(GROUP, first, "range", "roundrobin").join().protocolName())
                .isEqualTo("range");
        var waiting = join(GROUP, newMemberId(GROUP), "roundrobin");

        assertThat(upgrade(GROUP)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        assertThat(join(GROUP, first, "range", "roundrobin").join().errorCode()).isZero();
        for (String member : List.of(first, waiting.join().memberId())) {
            assertThat(upgrade(GROUP)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
            assertThat(sync(member, waiting.join())).isEqualTo(Errors.NONE);
        }
        assertThat(upgrade(GROUP)).isEqualTo(Errors.NONE);
    }

    /** A first rebalance lasts only until the library's next timer, so this tries several. */
    @Test
    void anUpgradingMemberIsAskedToRetryUntilTheOthersHaveChosenTheirFirstProtocol() {
        requests.awaitAllShards();
        for (int i = 0; i < 20; i++) {
            String group = GROUP + i;
            var waiting = join(group, newMemberId(group), "range");

            assertThat(upgrade(group)).isIn(Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.NONE);

            waiting.join();
            assertThat(upgrade(group)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void aStaticMemberThatRestartsRejoinsIfTheGroupIsUpgradedBeforeItSyncs() {
        settleOnRoundRobin();
        var joined = join(staticJoin("", "range", "roundrobin")).join();

        assertThat(upgrade(GROUP)).isEqualTo(Errors.NONE);

        assertThat(sync(joined.memberId(), joined.duplicate().setProtocolName("sticky")))
                .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
        assertThat(sync(joined.memberId(), joined)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        var again = join(staticJoin(joined.memberId(), "range", "roundrobin")).join();
        assertThat(sync(again.memberId(), again)).isEqualTo(Errors.NONE);
    }

    @Test
    void aStaticMemberThatWasGivenItsFirstAssignmentRejoinsIfTheGroupBecomesClassicAgain() {
        settleOnRoundRobin();
        assertThat(upgrade(GROUP)).isEqualTo(Errors.NONE);
        var joined = join(staticJoin("", "range", "roundrobin")).join();
        assertThat(joined.protocolName()).isEqualTo("range");

        assertThat(requests.heartbeat(GroupRequests.joining(GROUP, "modern").setMemberEpoch(-1)))
                .isEqualTo(Errors.NONE);

        assertThat(sync(joined.memberId(), joined)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    /** As when the topic has been made again, with fewer partitions. */
    @ParameterizedTest
    @CsvSource({"uniform, false", "uniform, true", "range, false", "range, true"})
    void aClassicAssignmentOfPartitionsThatDoNotExistDoesNotStopTheUpgrade(String assignor, boolean differs) {
        String other = groups.broker.createTopic(TOPIC + "2", 1).name();
        var joined = join(GROUP, newMemberId(GROUP), "range").join();
        var stale = new Assignment(IntStream.of(7, 5, -1)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList());
        var sync = new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(joined.memberId())
                .setGenerationId(joined.generationId())
                .setAssignments(List.of(new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(joined.memberId())
                        .setAssignment(Utils.toArray(ConsumerProtocol.serializeAssignment(stale)))));
        assertThat(groups.<SyncGroupResponseData>ask(sync, 3).errorCode()).isZero();

        Errors error = requests.heartbeat(GroupRequests.joining(GROUP, "modern")
                .setServerAssignor(assignor)
                .setSubscribedTopicNames(differs ? List.of(TOPIC, other) : List.of(TOPIC)));

        assertThat(error).isEqualTo(Errors.NONE);
        ConsumerGroupDescribeResponseData described =
                groups.ask(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP)), 0);
        assertThat(described.groups().getFirst().members().stream()
                        .flatMap(member -> member.targetAssignment().topicPartitions().stream())
                        .filter(topic -> topic.topicName().equals(TOPIC))
                        .flatMap(topic -> topic.partitions().stream()))
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    /** The static member would rather have another. */
    private void settleOnRoundRobin() {
        requests.awaitAllShards();
        String first = join(staticJoin("", "range", "roundrobin")).join().memberId();
        var waiting = join(GROUP, newMemberId(GROUP), "roundrobin");
        assertThat(upgrade(GROUP)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        join(staticJoin(first, "range", "roundrobin")).join();
        for (String member : List.of(first, waiting.join().memberId())) {
            assertThat(sync(member, waiting.join())).isEqualTo(Errors.NONE);
        }
    }

    private Errors upgrade(String group) {
        return requests.heartbeat(GroupRequests.joining(group, "modern").setSubscribedTopicNames(List.of(TOPIC)));
    }

    private Errors sync(String memberId, JoinGroupResponseData joined) {
        var request = new SyncGroupRequestData()
                .setGroupId(GROUP)
                .setMemberId(memberId)
                .setGenerationId(joined.generationId())
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setProtocolName(joined.protocolName());
        return Errors.forCode(groups.<SyncGroupResponseData>ask(request, 5).errorCode());
    }

    private String newMemberId(String group) {
        return join(group, "", "range", "roundrobin").join().memberId();
    }

    private CompletableFuture<JoinGroupResponseData> join(String group, String memberId, String... assignors) {
        return join(joinOf(group, memberId, assignors));
    }

    private CompletableFuture<JoinGroupResponseData> join(JoinGroupRequestData request) {
        return groups.send(request, 5);
    }

    private static JoinGroupRequestData staticJoin(String memberId, String... assignors) {
        return joinOf(GROUP, memberId, assignors).setGroupInstanceId("static");
    }

    private static JoinGroupRequestData joinOf(String group, String memberId, String... assignors) {
        byte[] subscription = Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC))));
        var protocols = new JoinGroupRequestProtocolCollection();
        for (String assignor : assignors) {
            protocols.add(new JoinGroupRequestProtocol().setName(assignor).setMetadata(subscription));
        }
        return GroupRequests.joinOf(group, subscription)
                .setMemberId(memberId)
                .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
                .setProtocols(protocols);
    }
}

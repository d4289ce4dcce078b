package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.ServingState;
import quire.groups.api.ListingShares;
import quire.groups.coordinator.Shards;
import quire.kafka.Caller;
import quire.kafka.InMemoryBroker;
import quire.kafka.InternalTopics;
import quire.kafka.cluster.StaleMetadataException;
import quire.kafka.compat.ClientSoftware;
import quire.model.metadata.Change;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantId;
import quire.model.metadata.Topic;

/** A client adds up all the nodes' listings, so a group that no node lists seems not to exist. */
@Execution(ExecutionMode.CONCURRENT)
class GroupListingTest {
    private static final Tenant ACME =
            new Tenant("acme", GroupRequests.login("acme"), Map.of()).withId(new TenantId(7, 0));

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final InMemoryBroker broker = groups.broker;
    private final GroupsFixture other = GroupsFixture.inUse();

    @BeforeEach
    void beAClientThatReportsErrors() {
        groups.clientSoftware = "librdkafka";
    }

    @AfterEach
    void close() {
        groups.close();
        other.close();
    }

    @Test
    void noNodeListsWhileAShardHasNoCoordinator() {
        groups.commit(5);
        giveShardToOtherNodeLongAgo();
        assertThat(listed()).as("the other node lists it").isEmpty();

        broker.setLeader(groups.journal(), JournalRow.NOBODY);
        assertRefused();

        setOtherNode(NodeInfo.Liveness.FENCED);
        groups.regainLeadership();
        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aNodeThatHasYetToHearOfItsElectionDoesNotLeaveTheShardOut() {
        groups.commit(5);
        giveShardToOtherNodeLongAgo();
        listed();
        broker.synced = new CompletableFuture<>();

        CompletableFuture<ListGroupsResponseData> listing = tryList();
        setOtherNode(NodeInfo.Liveness.FENCED);
        broker.elect(groups.journal());
        broker.synced.complete(true);

        assertThat(listing.join().errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    @Test
    void aNodeWhoseShardHasJustMovedAwayDoesNotLeaveItOutSinceTheOthersMayHaveAnsweredBeforeThat() {
        groups.commit(5);
        groups.loseLeadership();
        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());

        groups.regainLeadership();
        assertThat(listed()).containsExactly(GROUP);
    }

    /** The other node answered before it got the shard, and this one is asked much later. */
    @Test
    void anotherClientsListingThatTakesOverAMinuteIsCompleteToo() {
        handOver();
        groups.skipped = Duration.ofDays(1);

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aListingThatAsksADrainedNodeIsComplete() {
        broker.change(new Change.PutNode(self().with(NodeInfo.Duty.MAINTENANCE)));
        handOver();
        groups.skipped = Duration.ofDays(1);

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aListingThatAsksARestartedNodeBeforeItsShardsAreBackIsComplete() {
        groups.loseLeadership();
        groups.restart();
        reachOtherNode();
        assertRefused("the client may have its stand-in's answer");

        groups.skipped = Duration.ofDays(1);
        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aStoppingNodeNeitherLeavesItsShardOutNorListsItBesideItsStandIn() {
        broker.change(new Change.PutNode(self().with(NodeInfo.Liveness.STOPPING)));
        handOver();
        groups.skipped = Duration.ofDays(1);

        assertRefused();
    }

    @Test
    void aNodeThatIsHandedAShardLeavesItToItsHome() {
        groups.commit(5);
        giveShardToOtherNodeLongAgo();
        groups.regainLeadership();

        assertThat(listed()).isEmpty();
    }

    @Test
    void aStandInListsAShardAtOnceAndIsInDoubtOnceItsHomeIsBack() {
        standIn();
        assertThat(listed()).containsExactly(GROUP);

        setOtherNode(NodeInfo.Liveness.LIVE);
        assertRefused();

        groups.loseLeadership();
        groups.skipped = groups.skipped.plus(ListingShares.CLIENT_TIMEOUT);
        assertThat(listed()).isEmpty();
    }

    /** The first groups came while their home was down, so its return is the first change that this node sees. */
    @Test
    void aStandInThatHadNoReasonToLookIsInDoubtOnceTheHomeIsBack() {
        standIn();
        setOtherNode(NodeInfo.Liveness.LIVE);
        groups.restart();
        groups.committedOffset();

        assertRefused();
    }

    /** As when a cluster starts. Nobody stood in, and the client asks only the nodes that it was told of. */
    @Test
    void aNodeThatHasLeftAHomeOutOfTheNodesIsInDoubtOnceThatIsBack() {
        giveShardToOtherNodeLongAgo();
        setOtherNode(NodeInfo.Liveness.FENCED);
        broker.setLeader(groups.journal(), JournalRow.NOBODY);
        groups.unadvertised().note(broker.cluster().topology(), List.of(self()));
        setOtherNode(NodeInfo.Liveness.LIVE);
        broker.setLeader(groups.journal(), GroupsFixture.OTHER_NODE);

        assertCompleteOrRefused();

        groups.skipped = groups.skipped.plus(ListingShares.CLIENT_TIMEOUT);
        assertThat(listed()).isEmpty();
    }

    @Test
    void aStartingNodeIsNotInDoubtForTheHandoversOfItsLastStop() {
        groups.commit(5);
        broker.setStanding(ServingState.STARTING);
        groups.restart();
        broker.change(new Change.PutNode(self().with(NodeInfo.Liveness.STOPPING)));
        groups.loseLeadership();
        broker.setLeader(groups.journal(), JournalRow.NOBODY);
        broker.change(new Change.PutNode(self().with(NodeInfo.Liveness.LIVE)));
        broker.setStanding(ServingState.SERVING);
        groups.regainLeadership();

        assertThat(listed()).containsExactly(GROUP);
    }

    /** The new home answered before it got the shard, and the old one is asked over a minute later. */
    @Test
    @ExpectedToFail
    void aListingThatTakesOverAMinuteIsCompleteThoughAShardGetsANewHome() {
        giveShardToOtherNodeLongAgo();

        assertCompleteOrRefused();
    }

    @Test
    void aStandInThatRestartsIsStillInDoubt() {
        standIn();
        other.loseLeadership();
        other.restart();
        other.regainLeadership();
        other.committedOffset();
        reachOtherNode();
        setOtherNode(NodeInfo.Liveness.LIVE);
        groups.loseLeadership();
        groups.restart();

        assertCompleteOrRefused();

        other.skipped = ListingShares.CLIENT_TIMEOUT;
        assertThat(listed()).as("its home's doubt is over").isEmpty();
    }

    @Test
    void aNodeThatRestartsLeavesAShardOutOnlyOnItsListersWord() {
        giveShardToOtherNodeLongAgo();
        groups.restart();
        assertThat(listed()).isEmpty();

        broker.otherFrontEnd = _ -> CompletableFuture.failedFuture(new IllegalStateException("unreachable"));
        assertRefused();
    }

    /** As after a restart of the whole cluster, so the home has no doubt. */
    @Test
    void aNodeThatFindsOnItsDiskThatItLeftAHomeOutIsInDoubt() {
        giveShardToOtherNodeLongAgo();
        groups.restart();
        groups.unadvertised().note(GroupsFixture.OTHER_NODE);
        assertCompleteOrRefused();

        groups.skipped = groups.skipped.plus(ListingShares.CLIENT_TIMEOUT);
        assertThat(listed()).isEmpty();
    }

    /** The omission isn't on its disk. The cluster is starting, so the home has no doubt either. */
    @Test
    @ExpectedToFail
    void aNodeThatLeftAHomeOutWhenNobodyStoodInIsStillInDoubtAfterARestart() {
        giveShardToOtherNodeLongAgo();
        groups.unadvertised().note(broker.cluster().topology(), List.of(self()));
        groups.restart();

        assertCompleteOrRefused();
    }

    /** It learnt of the nodes while the other was down. This node can't tell it from one that asks both. */
    @Test
    @ExpectedToFail
    void aClientThatHasNotHeardOfANodesReturnAfterAMinuteMissesNothing() {
        standIn();
        setOtherNode(NodeInfo.Liveness.LIVE);
        groups.loseLeadership();
        new GroupRequests(other).awaitAllShards();
        groups.skipped = groups.skipped.plus(ListingShares.CLIENT_TIMEOUT);

        assertCompleteOrRefused();
    }

    /** Only refusing such clients for a minute after every failure would end this. */
    @Test
    @ExpectedToFail
    void aGroupIsListedOnceThoughItsHomeFailsJustAfterAnswering() {
        standIn();

        var answer =
                eventually(() -> tryList().join(), it -> it.errorCode() != Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(answer.groups()).isEmpty();
    }

    /** The stand-in answered before the home died. This answer comes last, and hides the broken connection. */
    @Test
    @ExpectedToFail
    void librdkafkasOlderCallMissesNothingThoughANodeDiesDuringIt() {
        groups.clientSoftware = "librdkafka";
        giveShardToOtherNodeLongAgo();
        listed();
        broker.addNode(3, 9292);
        setOtherNode(NodeInfo.Liveness.FENCED);
        broker.setLeader(groups.journal(), 3);

        var older = groups.<ListGroupsResponseData>send(new ListGroupsRequestData(), 0);

        assertThat(older.join().groups()).isNotEmpty();
    }

    @Test
    void theJavaClientGetsEveryGroupFromEveryNodeHoweverLateItAsks() {
        groups.clientSoftware = ClientSoftware.JAVA_NAME;
        String local = groupOfAnotherJournal();
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 1).setGroupId(local), 9);
        giveShardToOtherNode();
        groups.skipped = Duration.ofDays(1);

        assertThat(listed()).containsExactlyInAnyOrder(GROUP, local);
    }

    @Test
    void anotherNodeListsOnlyTheCallersGroups() {
        Stream.of(broker, other.broker).forEach(each -> each.change(new Change.PutTenant(ACME)));
        other.commit(GroupsFixture.commitRequest(TOPIC, 1, 1).setGroupId(other.neighbour("rival")), 9);
        handOver();
        groups.principal =
                Caller.wholeTenant(ACME, broker.cluster().catalog().tenants()).principal();
        assertThat(listed()).containsExactly(GROUP);

        other.broker.change(new Change.PutTenant(ACME.withId(new TenantId(8, 0))));
        assertThat(tryList().join().errorCode())
                .as("a later tenant has the name there")
                .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void theJavaClientIsRefusedIfAnyCoordinatorCannotBeConfirmed() {
        groups.clientSoftware = ClientSoftware.JAVA_NAME;
        giveShardToOtherNode();
        groups.skipped = Duration.ofDays(1);
        other.broker.confirmed = CompletableFuture.completedFuture(false);

        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "librdkafka"})
    void aGroupThatHasJustMovedIsListedOnceForAnyClient(String software) {
        groups.clientSoftware = software;
        // A refusal because shards are still loading would list nothing too.
        Stream.of(groups, other).forEach(node -> new GroupRequests(node).awaitAllShards());
        giveShardToOtherNode();
        assertThatThrownBy(() -> groups.ask(new ListGroupsRequestData(), 5), "its new home may list it too")
                .hasCauseInstanceOf(
                        software.isEmpty() ? StaleMetadataException.class : CoordinatorNotAvailableException.class);

        groups.skipped = ListingShares.CLIENT_TIMEOUT;
        assertThat(listed()).isEmpty();
    }

    @Test
    void librdkafkasOlderCallIsLeftWaitingSinceALaterAnswerWouldHideARefusal() {
        groups.clientSoftware = "confluent-kafka-python";
        giveShardToOtherNode();

        var older = groups.send(new ListGroupsRequestData(), 0);
        assertRefused();
        assertRefused();
        assertThat(older).isNotDone();

        groups.skipped = ListingShares.CLIENT_TIMEOUT;
        assertThat(older).as("waiting ends no doubt").failsWithin(Duration.ofSeconds(30));
        assertThat(older).isCompletedExceptionally();
    }

    @Test
    void soIsThatCallOfALibrdkafkaWithAnotherName() {
        groups.clientSoftware = "ClickHouse";
        giveShardToOtherNode();
        var older = groups.send(new ListGroupsRequestData(), 0);

        groups.clientSoftware = "librdkafka";
        assertRefused();
        assertRefused();

        assertThat(older).isNotDone();
    }

    @Test
    void aClientIsNotRefusedForAShardInWhichItHasNoGroup() {
        groups.clientSoftware = "librdkafka";
        String local = groupOfAnotherJournal();
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 1).setGroupId(local), 9);
        makeOtherNodeHome();
        groups.loseLeadership();
        broker.otherFrontEnd = other.broker.ownFrontEnd;

        assertThat(listed()).containsExactly(local);
    }

    /** Its confirmation waits for a follower that has just died, which is just when that one's shards arrive. */
    @Test
    void aNodeLooksAgainIfAShardArrivesDuringItsLook() {
        groups.commit(5);
        giveShardToOtherNodeLongAgo();
        listed();
        var confirmation = new CompletableFuture<Boolean>();
        broker.confirmed = confirmation;

        CompletableFuture<ListGroupsResponseData> listing = tryList();
        eventually(confirmation::getNumberOfDependents, waiting -> waiting > 0);
        setOtherNode(NodeInfo.Liveness.FENCED);
        groups.regainLeadership();
        confirmation.complete(true);

        // The shard that has arrived may still be loading, or the node's patience may have run out.
        ListGroupsResponseData answer = listing.join();
        assertThat(Errors.forCode(answer.errorCode()))
                .isIn(Errors.NONE, Errors.COORDINATOR_LOAD_IN_PROGRESS, Errors.COORDINATOR_NOT_AVAILABLE);
        if (answer.errorCode() == 0) {
            assertThat(answer.groups()).extracting("groupId").containsExactly(GROUP);
        }
        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void noNodeListsWhileItsConnectionsToACoordinatorAreBroken() {
        giveShardToOtherNodeLongAgo();
        listed();
        broker.suspect(GroupsFixture.OTHER_NODE);

        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void aNodeThatHearsNoControllerListsNothing() {
        listed();
        broker.synced = CompletableFuture.completedFuture(false);

        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void aCommitThatNamesOnlyUnknownPartitionsMakesNoGroup() {
        assertThat(groups.tryCommit("acme.never", 1, 1).join()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        String neighbour = groups.neighbour("acme");
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 1).setGroupId(neighbour), 9);

        assertThat(listed()).containsExactly(neighbour);
    }

    private void assertCompleteOrRefused() {
        var answer =
                eventually(() -> tryList().join(), it -> it.errorCode() != Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(answer).matches(it -> it.errorCode() != 0 || !it.groups().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"sarama", ""})
    void saramaGetsEveryShardFromANodeWhoseShareIsInDoubt(String software) {
        groups.commit(5);
        giveShardToOtherNode();
        assertRefused();

        groups.clientSoftware = software;
        groups.clientId = "sarama";
        assertThat(groups.<ListGroupsResponseData>ask(new ListGroupsRequestData(), 2)
                        .groups())
                .extracting(group -> group.groupId())
                .containsExactly(GROUP);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sarama", "", "unheard-of"})
    void aClientThatMayIgnoreARefusalIsHungUpOnInstead(String software) {
        groups.commit(5);
        broker.setLeader(groups.journal(), JournalRow.NOBODY);
        groups.clientSoftware = software;

        assertThatThrownBy(() -> groups.ask(new ListGroupsRequestData(), 2))
                .hasCauseInstanceOf(StaleMetadataException.class);
    }

    private void assertRefused() {
        assertRefused("the listing");
    }

    private void assertRefused(String why) {
        assertThat(tryList().join().errorCode()).as(why).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    private void standIn() {
        groups.commit(5);
        giveShardToOtherNodeLongAgo();
        setOtherNode(NodeInfo.Liveness.FENCED);
        groups.regainLeadership();
    }

    private void setOtherNode(NodeInfo.Liveness liveness) {
        NodeInfo node = Objects.requireNonNull(broker.cluster().topology().node(GroupsFixture.OTHER_NODE));
        broker.change(new Change.PutNode(node.with(liveness)));
    }

    private void giveShardToOtherNodeLongAgo() {
        giveShardToOtherNode();
        groups.skipped = ListingShares.CLIENT_TIMEOUT;
    }

    private void giveShardToOtherNode() {
        makeOtherNodeHome();
        handOver();
    }

    private void makeOtherNodeHome() {
        JournalRow row = broker.cluster().topology().journal(groups.journal());
        broker.change(new Change.PutJournal(
                row.withReplicas(List.of(GroupsFixture.OTHER_NODE, InMemoryBroker.NODE), JournalRow.NOBODY)));
    }

    private void handOver() {
        groups.loseLeadership();
        reachOtherNode();
    }

    private void reachOtherNode() {
        other.commit(5);
        broker.otherFrontEnd = other.broker.ownFrontEnd;
    }

    private NodeInfo self() {
        return Objects.requireNonNull(broker.cluster().topology().node(InMemoryBroker.NODE));
    }

    private String groupOfAnotherJournal() {
        Topic shards = groups.topic(InternalTopics.GROUPS);
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "acme.group" + number)
                .filter(name -> shards.birthJournal(Shards.shardOf(name, shards)) != groups.journal())
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<ListGroupsResponseData> tryList() {
        return groups.<ListGroupsResponseData>send(new ListGroupsRequestData(), 5)
                .exceptionally(failure -> new ListGroupsResponseData()
                        .setErrorCode(Errors.forException(failure).code()));
    }

    private List<String> listed() {
        return eventually(() -> tryList().join(), response -> response.errorCode() == 0).groups().stream()
                .map(group -> group.groupId())
                .toList();
    }
}

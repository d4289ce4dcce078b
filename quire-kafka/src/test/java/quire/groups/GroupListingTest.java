package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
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
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.groups.api.CompleteListing;
import quire.groups.coordinator.Shards;
import quire.kafka.Caller;
import quire.kafka.InMemoryBroker;
import quire.kafka.InternalTopics;
import quire.model.Change;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Tenant;
import quire.model.TenantId;
import quire.model.Topic;

/** A client adds up all the nodes' listings, so a group that no node lists seems not to exist. */
@Execution(ExecutionMode.CONCURRENT)
class GroupListingTest {
    private static final Tenant ACME =
            new Tenant("acme", GroupRequests.login("acme"), Map.of()).withId(new TenantId(7, 0));

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final InMemoryBroker broker = groups.broker;
    private final GroupsFixture other = GroupsFixture.inUse();

    @AfterEach
    void close() {
        groups.close();
        other.close();
    }

    @Test
    void noNodeListsWhileAShardHasNoCoordinator() {
        groups.commit(5);
        giveShardToOtherNode();
        assertThat(listed()).containsExactly(GROUP);

        broker.setLeader(groups.journal(), JournalRow.NOBODY);
        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());

        groups.regainLeadership();
        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aNodeThatHasYetToHearOfItsElectionDoesNotLeaveTheShardOut() {
        groups.commit(5);
        giveShardToOtherNode();
        listed();
        broker.synced = new CompletableFuture<>();

        CompletableFuture<ListGroupsResponseData> listing = tryList();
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

    @Test
    void itListsThatShardIfTheNewCoordinatorAnswers() {
        giveShardToOtherNode();

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void soDoesANodeThatHasBeenDrained() {
        broker.change(new Change.PutNode(self().with(NodeInfo.Duty.MAINTENANCE)));
        groups.loseLeadership();
        reachOtherNode();

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void andOneThatIsStopping() {
        broker.change(new Change.PutNode(self().with(NodeInfo.Liveness.STOPPING)));
        groups.loseLeadership();
        reachOtherNode();

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void andARestartedNodeBeforeItsShardsAreBack() {
        groups.loseLeadership();
        groups.restart();
        reachOtherNode();

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void aClientThatDoesNotMergeGetsEachGroupFromOneNodeOnceShardsHaveSettled() {
        giveShardToOtherNode();
        groups.skipped = CompleteListing.CLIENT_TIMEOUT;

        assertThat(listed()).isEmpty();
    }

    @Test
    void theJavaClientGetsEveryGroupFromEveryNodeHoweverLateItAsks() {
        groups.clientSoftware = CompleteListing.MERGING_CLIENT;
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
        giveShardToOtherNode();
        groups.principal = Caller.tenant(
                        "acme", ACME, broker.cluster().catalog().tenants())
                .principal();
        assertThat(listed()).containsExactly(GROUP);

        other.broker.change(new Change.PutTenant(ACME.withId(new TenantId(8, 0))));
        assertThat(tryList().join().errorCode())
                .as("a later tenant has the name there")
                .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void theJavaClientIsRefusedIfAnyCoordinatorCannotBeConfirmed() {
        groups.clientSoftware = CompleteListing.MERGING_CLIENT;
        giveShardToOtherNode();
        groups.skipped = Duration.ofDays(1);
        other.broker.confirmed = CompletableFuture.completedFuture(false);

        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    /** The other node answered before it got the shard, and this one is asked over a minute later. */
    @Test
    @ExpectedToFail
    void anotherClientsListingThatTakesOverAMinuteIsCompleteToo() {
        giveShardToOtherNode();
        groups.skipped = CompleteListing.CLIENT_TIMEOUT;

        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void librdkafkaIsRefusedRatherThanGivenAGroupThatItsNewCoordinatorMayListToo() {
        groups.clientSoftware = "librdkafka";
        giveShardToOtherNode();
        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());

        groups.skipped = CompleteListing.CLIENT_TIMEOUT;
        assertThat(listed()).isEmpty();
    }

    @Test
    void butNotIfItHasNoGroupInThatShard() {
        groups.clientSoftware = "librdkafka";
        String local = groupOfAnotherJournal();
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 1).setGroupId(local), 9);
        groups.loseLeadership();
        broker.otherFrontEnd = other.broker.ownFrontEnd;

        assertThat(listed()).containsExactly(local);
    }

    @Test
    @ExpectedToFail
    void aGroupThatHasJustMovedIsListedOnceForAnyClient() {
        // A refusal because shards are still loading would list nothing too.
        Stream.of(groups, other).forEach(node -> new GroupRequests(node).awaitAllShards());
        giveShardToOtherNode();

        assertThat(tryList().join().groups()).as("its new coordinator lists it").isEmpty();
    }

    @Test
    void noNodeListsWhileItsConnectionsToACoordinatorAreBroken() {
        giveShardToOtherNode();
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

    private void giveShardToOtherNode() {
        JournalRow row = broker.cluster().topology().journal(groups.journal());
        broker.change(new Change.PutJournal(
                row.withReplicas(List.of(GroupsFixture.OTHER_NODE, InMemoryBroker.NODE), JournalRow.NOBODY)));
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

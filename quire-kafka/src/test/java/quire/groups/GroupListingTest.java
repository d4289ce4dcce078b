package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.groups.api.CompleteListing;
import quire.kafka.InMemoryBroker;
import quire.model.Change;
import quire.model.JournalRow;
import quire.model.NodeInfo;

/** A client adds up all the nodes' listings, so a group that no node lists seems not to exist. */
@Execution(ExecutionMode.CONCURRENT)
class GroupListingTest {
    private final GroupsFixture groups = GroupsFixture.inUse();
    private final InMemoryBroker broker = groups.broker;

    @AfterEach
    void close() {
        groups.close();
    }

    @Test
    void noNodeListsWhileAShardHasNoCoordinator() {
        groups.commit(5);
        giveShardToOtherNode();
        assertThat(listed()).as("the other node lists it").isEmpty();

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
    void aNodeWhoseShardHasJustMovedAwayRefusesUntilItIsBackSinceTheOthersMayHaveAnsweredBeforeThat() {
        groups.commit(5);
        groups.loseLeadership();
        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());

        groups.regainLeadership();
        assertThat(listed()).containsExactly(GROUP);
    }

    @Test
    void butOnlyForAsLongAsAClientGoesOnWithOneListing() {
        AtomicLong nanos = new AtomicLong();
        CompleteListing listing = CompleteListing.watch(broker, nanos::get);
        groups.loseLeadership();
        nanos.set(CompleteListing.CLIENT_TIMEOUT.toNanos());

        assertThat(listing.list(() -> CompletableFuture.completedFuture(List.of()), Runnable::run))
                .succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void andNotIfItHasBeenDrained() {
        NodeInfo self = Objects.requireNonNull(broker.cluster().topology().node(InMemoryBroker.NODE));
        broker.change(new Change.PutNode(self.with(NodeInfo.Duty.MAINTENANCE)));
        groups.loseLeadership();

        assertThat(listed()).isEmpty();
    }

    @Test
    void norIfItIsStoppingSinceTheClientWouldWaitForItsReturn() {
        NodeInfo self = Objects.requireNonNull(broker.cluster().topology().node(InMemoryBroker.NODE));
        broker.change(new Change.PutNode(self.with(NodeInfo.Liveness.STOPPING)));
        groups.loseLeadership();

        assertThat(listed()).isEmpty();
    }

    @Test
    void aRestartedNodeAnswersBeforeItsShardsAreBack() {
        groups.loseLeadership();
        groups.restart();

        assertThat(listed()).isEmpty();
    }

    @Test
    void noNodeListsWhileItsConnectionsToACoordinatorAreBroken() {
        giveShardToOtherNode();
        listed();
        broker.suspect(GroupsFixture.OTHER_NODE);

        assertThat(tryList().join().errorCode()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    }

    @Test
    void aNodeListsTheGroupsThatLeaveAndThoseThatArriveJustAfterTheQuestion() {
        var moments =
                List.of(List.of("leaves", "stays"), List.of("stays", "arrives")).iterator();

        var listing = CompleteListing.watch(broker, System::nanoTime)
                .list(
                        () -> CompletableFuture.completedFuture(moments.next().stream()
                                .map(id -> new ListGroupsResponseData.ListedGroup().setGroupId(id))
                                .toList()),
                        Runnable::run);

        assertThat(listing.join()).extracting("groupId").containsExactlyInAnyOrder("leaves", "stays", "arrives");
    }

    /** Its confirmation waits for a follower that has just died, which is just when that one's shards arrive. */
    @Test
    void aNodeLooksAgainIfAShardArrivesDuringItsLastLook() {
        giveShardToOtherNode();
        AtomicLong looks = new AtomicLong();

        var listing = CompleteListing.watch(broker, () -> 0)
                .list(
                        () -> {
                            if (looks.incrementAndGet() == 2) {
                                groups.regainLeadership();
                            }
                            var arrived = new ListGroupsResponseData.ListedGroup().setGroupId(GROUP);
                            return CompletableFuture.completedFuture(looks.get() > 2 ? List.of(arrived) : List.of());
                        },
                        task -> Thread.ofVirtual().start(task));

        assertThat(listing.join()).extracting("groupId").containsExactly(GROUP);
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

package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.model.RequestCancellation;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.protocol.ControlMessage.AdminRequest;
import quire.protocol.ControlMessage.Backlog;
import quire.simulator.Attempt;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** A topic is deleted while metadata is slow to reach its leader. */
class ConfirmedDeletionTest extends OneJournalStory {
    @Test
    void noMessageIsServedAfterAConfirmedDeletion() {
        deleteWhileTheLeaderLags();

        assertThat(fetchFromTheOldLeader()).isEmpty();
    }

    @Test
    void noWriteIsAcknowledgedAfterAConfirmedDeletion() {
        deleteWhileTheLeaderLags();

        Attempt late = orders.produceVia(a, "late");
        cluster.runFor(ofSeconds(1));

        assertThat(late.wasAcknowledged()).isFalse();
    }

    @Test
    void aLeaderThatNeverHearsIsReplacedFirst() {
        orders.produce("old").awaitAcknowledged();
        cluster.network().holdMetadataFor(a);

        assertThat(cluster.await(startDeletingOrders())).allMatch(AdminResult::isOk);
        assertThat(fetchFromTheOldLeader()).isEmpty();
    }

    @Test
    void aFailoverOnlyDelaysIt() {
        a.kill();

        assertThat(cluster.await(startDeletingOrders())).allMatch(AdminResult::isOk);
    }

    @Test
    void withoutAFaultItWaitsForNoPing() {
        var deleted = startDeletingOrders();
        cluster.runUntil(deleted::isDone, ofMillis(50));

        assertThat(deleted.join()).allMatch(AdminResult::isOk);
    }

    @Test
    void theTenantsNextCallDoesNotWaitForIt() {
        cluster.network().holdMetadataFor(a);
        var deleted = startDeletingOrders();

        assertThat(cluster.administer(new AdminCommand.CreateTopic("other", 1, Map.of(), 1)))
                .matches(AdminResult::isOk);
        assertThat(deleted).isNotDone();
    }

    @Test
    void itIsNotConfirmedWhileItsJournalIsCutOffAndMayStillServe() {
        cutOffTheJournal();

        var deleted = startDeletingOrders();
        cluster.runFor(ofSeconds(11));

        assertThat(cluster.await(deleted)).extracting(AdminResult::code).containsExactly(AdminResult.Code.TIMED_OUT);
    }

    @Test
    void aJournalWithoutALeaderHoldsUpNoOtherTopicsDeletion() {
        var other = cluster.createPartitionOn("other", Map.of(), cluster.nodes().subList(0, 3));
        cutOffTheJournal();

        assertThat(cluster.await(startDeleting(other))).allMatch(AdminResult::isOk);
    }

    @Test
    void noMessageIsServedAfterItsTenantsDeletionEither() {
        cluster.administer(new TenantCommand.Create(new Tenant("acme", List.of(), Map.of()), 1));
        var invoices = cluster.createPartitionOn("acme.invoices", Map.of(), List.of(a, b, c));
        invoices.produce("old").awaitAcknowledged();
        var leader = invoices.leader();
        var news = cluster.network().holdMetadataFor(leader);

        var deleted =
                cluster.activeController().broker().administer(List.of(new TenantCommand.Delete("acme", true)), 10_000);
        cluster.runFor(ofMillis(500));
        if (!deleted.isDone()) {
            news.deliver();
        }

        assertThat(cluster.await(deleted)).allMatch(AdminResult::isOk);
        assertThat(leader.broker().cluster().catalog().topic("acme.invoices")).isNull();
    }

    @Test
    void aDeletionIsNotConfirmedIfAPartitionMovesMeanwhileIntoAJournalThatIsCutOff() {
        var other = cluster.createPartitionOn("other", Map.of(), cluster.nodes().subList(0, 3));
        var asked = aVoterThatIsNotActive();
        var late = cluster.network()
                .hold(sent -> sent.from() == asked.id()
                        && sent.message() instanceof AdminRequest request
                        && request.commands().getFirst() instanceof AdminCommand.DeleteTopic);
        var deleted = asked.broker()
                .deleteTopics(
                        List.of(new AdminCommand.DeleteTopic(other.topic().number())),
                        20_000,
                        RequestCancellation.CERTAIN);
        cluster.runUntil(() -> late.size() > 0, ofSeconds(1));
        other.moveTo(orders.journal());
        cutOffTheJournal();

        late.deliver();
        cluster.runFor(ofSeconds(21));

        assertThat(cluster.await(deleted)).extracting(AdminResult::code).containsExactly(AdminResult.Code.TIMED_OUT);
    }

    @Test
    void aDeletionIsNotConfirmedIfAPartitionHasLeftAJournalThatNeverHeardSo() {
        var other = cluster.createPartitionOn("other", Map.of(), cluster.nodes().subList(0, 3));
        orders.produce("old").awaitAcknowledged();
        List.of(a, b, c).forEach(cluster.network()::holdMetadataFor);
        orders.routeTo(other.journal());
        cluster.runFor(ofMillis(100));
        cutOffTheJournal();

        var deleted = startDeletingOrders();
        cluster.runFor(ofSeconds(11));

        assertThat(fetchFromTheOldLeader()).contains(List.of("old"));
        assertThat(cluster.await(deleted)).containsExactly(AdminResult.UNHEARD);
    }

    @Test
    void aDeletionIsNotConfirmedEarlyIfTheNodeLearnsOfItAndAMoveFromASnapshot() {
        var other = cluster.createPartitionOn("other", Map.of(), cluster.nodes().subList(0, 3));
        var asked = aVoterThatIsNotActive();
        var commits = cluster.network().holdMetadataFor(asked);
        other.routeTo(orders.journal());
        cutOffTheJournal();
        var deleted = asked.broker()
                .deleteTopics(
                        List.of(new AdminCommand.DeleteTopic(other.topic().number())),
                        20_000,
                        RequestCancellation.CERTAIN);
        cluster.runFor(ofMillis(100));

        var active = cluster.activeController().broker();
        var snapshot = new Backlog(active.cluster().snapshot(), List.of());
        asked.broker()
                .receive(
                        Objects.requireNonNull(
                                        active.cluster().topology().nodes().get(active.nodeId()))
                                .member(),
                        snapshot);
        commits.deliver();
        cluster.runFor(ofSeconds(21));

        assertThat(cluster.await(deleted)).containsExactly(AdminResult.UNHEARD);
    }

    @Test
    void aTenantsDeletionWaitsOnlyForTheLeaderlessJournalsThatItUses() {
        cluster.createPartitionOn("acme.invoices", Map.of(), List.of(a, b, c));
        cluster.createPartitionOn("shop.carts", Map.of(), cluster.nodes().subList(0, 3));
        cutOffTheJournal();

        var broker = cluster.activeController().broker();
        var acme = broker.administer(List.of(new TenantCommand.Delete("acme", true)), 10_000);
        var shop = broker.administer(List.of(new TenantCommand.Delete("shop", true)), 10_000);
        cluster.runFor(ofSeconds(11));

        assertThat(cluster.await(acme)).containsExactly(AdminResult.UNHEARD);
        assertThat(cluster.await(shop)).allMatch(AdminResult::isOk);
    }

    private SimulatedNode aVoterThatIsNotActive() {
        return cluster.nodes().subList(0, 3).stream()
                .filter(node -> node != cluster.activeController())
                .findFirst()
                .orElseThrow();
    }

    /** The front end first looks for the topic in its node's catalog. */
    private Optional<List<String>> fetchFromTheOldLeader() {
        return a.broker().cluster().catalog().topic("orders") == null
                ? Optional.empty()
                : cluster.await(orders.fetchVia(a, 0, 1000));
    }

    private void cutOffTheJournal() {
        cluster.nodes().subList(0, 3).forEach(controller -> {
            List.of(a, b, c).forEach(node -> cluster.network().cut(controller, node));
        });
    }

    /** The news is let through only if the confirmation waits for it. */
    private void deleteWhileTheLeaderLags() {
        orders.produce("old").awaitAcknowledged();
        var news = cluster.network().holdMetadataFor(a);
        var deleted = startDeletingOrders();
        cluster.runFor(ofSeconds(1));
        if (!deleted.isDone()) {
            news.deliver();
        }
        assertThat(cluster.await(deleted)).allMatch(AdminResult::isOk);
    }

    private CompletableFuture<List<AdminResult>> startDeletingOrders() {
        return startDeleting(orders);
    }

    private CompletableFuture<List<AdminResult>> startDeleting(SimulatedPartition partition) {
        return cluster.activeController()
                .broker()
                .deleteTopics(
                        List.of(new AdminCommand.DeleteTopic(partition.topic().number())),
                        10_000,
                        RequestCancellation.CERTAIN);
    }
}

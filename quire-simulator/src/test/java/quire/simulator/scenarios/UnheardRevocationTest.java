package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.RequestCancellation;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** A login is revoked while the leader of its tenant's partition hears no controller. */
class UnheardRevocationTest {
    private static final Login LOGIN = new Login("acme", "old");
    private static final Login OWNER = new Login("acme.owner", "secret");
    private static final Acl ALLOWANCE = new Acl(2, "acme.orders", false, Acl.ANY, Acl.ANY, 3, true);
    private static final Acl DENIAL = new Acl(2, "acme.orders", false, Acl.ANY, Acl.ANY, 4, false);

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(6).start();
    private final List<SimulatedNode> controllers = cluster.nodes().subList(0, 3);
    private final SimulatedPartition partition =
            cluster.createPartitionOn("acme.orders", Map.of(), cluster.nodes().subList(3, 6));
    private final SimulatedNode leader = partition.leader();

    @BeforeEach
    void createTheTenant() {
        assertThat(cluster.administer(
                        new TenantCommand.Create(new Tenant("acme", List.of(LOGIN, OWNER), Map.of()), 100)))
                .matches(AdminResult::isOk);
        cluster.runFor(ofSeconds(1));
    }

    @Test
    void aLeaderThatIsCutOffAloneTakesNoMoreOfItsWrites() {
        assertThat(stillWritesWhenCutOff(List.of(leader))).isFalse();
    }

    @Test
    @ExpectedToFail(
            "These nodes can't tell a split from controllers that have lost their quorum, when they must go on serving")
    void aLeaderThatIsCutOffWithItsFollowersTakesNoMoreOfARevokedLoginsWrites() {
        assertThat(stillWritesWhenCutOff(partition.replicas())).isFalse();
    }

    static Stream<AdminCommand> revocations() {
        return Stream.of(
                new TenantCommand.Revoke(LOGIN.name()),
                new TenantCommand.PutLogin(new Login(LOGIN.name(), "new")),
                new TenantCommand.SetSuspended("acme", true),
                new TenantCommand.SetVerifier(OWNER, LOGIN.name(), "old", ""),
                new TenantCommand.SetVerifier(OWNER, LOGIN.name(), "old", "new"),
                new TenantCommand.ChangeAcls(OWNER, List.of(), List.of(ALLOWANCE)),
                new TenantCommand.ChangeAcls(OWNER, List.of(ALLOWANCE, DENIAL), List.of()));
    }

    @ParameterizedTest
    @MethodSource("revocations")
    void aRevocationIsNotConfirmedWhileTheTenantsJournalIsCutOff(AdminCommand revocation) {
        cutOff(partition.replicas());

        assertThat(outcomeOf(start(revocation))).isEqualTo(AdminResult.unheardBy(idsOfReplicas()));
    }

    @ParameterizedTest
    @MethodSource("revocations")
    void aRevocationIsConfirmedOnceALaggingLeaderHasIt(AdminCommand revocation) {
        var news = cluster.network().holdMetadataFor(leader);
        var answer = start(revocation);
        cluster.runFor(ofMillis(500));
        assertThat(answer).isNotDone();

        news.deliver();

        assertThat(cluster.await(answer)).matches(AdminResult::isOk);
    }

    @Test
    void aRepeatWaitsUntilTheJournalHasHeard() {
        cutOff(partition.replicas());
        var _ = outcomeOf(start(new TenantCommand.Revoke(LOGIN.name())));
        var broker = cluster.activeController().broker();

        assertThat(outcomeOf(broker.confirmRevocations("acme", 5000))).matches(AdminResult::isUnheard);
        cluster.healAndSettle();
        assertThat(outcomeOf(broker.confirmRevocations("acme", 5000))).matches(AdminResult::isOk);
    }

    @Test
    void aJournalThatIsCutOffHoldsUpNoGrantAndNoOtherTenant() {
        var other = new Login("shop", "old");
        cluster.administer(new TenantCommand.Create(new Tenant("shop", List.of(other), Map.of()), 200));
        cutOff(partition.replicas());

        assertThat(Stream.of(
                                new TenantCommand.SetVerifier(OWNER, "acme.new", "", "new"),
                                new TenantCommand.ChangeAcls(OWNER, List.of(ALLOWANCE), List.of()),
                                new TenantCommand.Revoke(other.name()))
                        .map(cluster::administer))
                .allMatch(AdminResult::isOk);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTopicWhoseDeletionWasNotHeardStillHoldsUpItsTenantsRevocations(boolean isAskedAfterARestart) {
        cutOff(partition.replicas());
        assertThat(outcomeOf(deleteTheTopic())).matches(AdminResult::isUnheard);
        SimulatedNode asked = controllers.stream()
                .filter(node -> node != cluster.activeController())
                .findFirst()
                .orElseThrow();
        if (isAskedAfterARestart) {
            asked.restart();
            cluster.runFor(ofSeconds(5));
        }

        var answer = asked.broker().administer(List.of(new TenantCommand.Revoke(LOGIN.name())), 5000);

        assertThat(outcomeOf(answer.thenApply(List::getFirst))).matches(AdminResult::isUnheard);
        cluster.healAndSettle();
        assertThat(outcomeOf(asked.broker().confirmRevocations("acme", 5000))).matches(AdminResult::isOk);
    }

    @Test
    void aDeletionThatWasHeardHoldsUpNothingLater() {
        List<SimulatedNode> replicas = partition.replicas();
        assertThat(outcomeOf(deleteTheTopic())).matches(AdminResult::isOk);
        cutOff(replicas);

        assertThat(outcomeOf(start(new TenantCommand.Revoke(LOGIN.name())))).matches(AdminResult::isOk);
    }

    @Test
    void aDeletionThatWasNotHeardHoldsUpNoOtherTenant() {
        var other = new Login("shop", "old");
        cluster.administer(new TenantCommand.Create(new Tenant("shop", List.of(other), Map.of()), 200));
        cutOff(partition.replicas());
        var _ = outcomeOf(deleteTheTopic());

        assertThat(outcomeOf(start(new TenantCommand.Revoke(other.name())))).matches(AdminResult::isOk);
    }

    private CompletableFuture<AdminResult> deleteTheTopic() {
        var deletion = new AdminCommand.DeleteTopic(Topic.numberOf(partition.id()));
        return cluster.activeController()
                .broker()
                .deleteTopics(List.of(deletion), 5000, RequestCancellation.CERTAIN)
                .thenApply(List::getFirst);
    }

    @Test
    void aJournalOfGroupsThatIsCutOffHoldsUpEveryTenant() {
        var other = new Login("shop", "old");
        cluster.administer(new TenantCommand.Create(new Tenant("shop", List.of(other), Map.of()), 200));
        cluster.createPartitionOn(Topic.GROUPS, Map.of(), partition.replicas());
        cutOff(partition.replicas());

        assertThat(outcomeOf(start(new TenantCommand.Revoke(other.name())))).matches(AdminResult::isUnheard);
    }

    @Test
    void aJournalWithoutALeaderHoldsNothingUpIfOneOfItsReplicasHasHeard() {
        List<SimulatedNode> replicas = partition.replicas();
        replicas.forEach(SimulatedNode::kill);
        cluster.runFor(ofSeconds(5));
        replicas.getFirst().start();
        cluster.runFor(ofSeconds(2));
        assertThat(partition.row().hasLeader()).isFalse();

        assertThat(cluster.administer(new TenantCommand.Revoke(LOGIN.name()))).matches(AdminResult::isOk);
    }

    private List<Integer> idsOfReplicas() {
        return partition.replicas().stream().map(SimulatedNode::id).sorted().toList();
    }

    private CompletableFuture<AdminResult> start(AdminCommand command) {
        return cluster.activeController()
                .broker()
                .administer(List.of(command), 5000)
                .thenApply(List::getFirst);
    }

    private AdminResult outcomeOf(CompletableFuture<AdminResult> answer) {
        cluster.runFor(ofSeconds(6));
        return cluster.await(answer);
    }

    private void cutOff(List<SimulatedNode> nodes) {
        nodes.forEach(node -> controllers.forEach(voter -> cluster.network().cut(node, voter)));
        cluster.runFor(ofSeconds(5));
    }

    private boolean stillWritesWhenCutOff(List<SimulatedNode> cutOff) {
        cutOff(cutOff);
        assertThat(outcomeOf(start(new TenantCommand.Revoke(LOGIN.name()))))
                .matches(result -> cutOff.size() == 1 ? result.isOk() : result.isUnheard());
        cluster.runFor(ofSeconds(10));

        boolean isAdmitted = leader.broker().cluster().catalog().tenants().login(LOGIN.name()) != null;
        Attempt write = partition.produceVia(leader, "after the revocation");
        cluster.runFor(ofSeconds(5));
        return isAdmitted && write.wasAcknowledged();
    }
}

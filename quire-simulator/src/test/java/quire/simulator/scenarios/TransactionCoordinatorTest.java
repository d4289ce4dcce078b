package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.state.TransactionRow;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.TenantCommand;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;
import quire.simulator.TransactionalProducer.Protocol;

class TransactionCoordinatorTest {
    private static final String ID = "shop.till";

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3).start();
    private final SimulatedPartition orders = cluster.createPartition("shop.orders");
    private final TransactionalProducer till = start();

    @Test
    void aTransactionWhoseTopicWasDeletedCommitsInTheOthersAndSettles() {
        SimulatedPartition drafts = cluster.createPartition("shop.drafts");
        succeed(till.write(drafts, "draft"));
        succeed(till.write(orders, "ordered"));
        cluster.administer(new AdminCommand.DeleteTopic(drafts.topic().number()));

        succeed(till.end(true));

        cluster.runFor(ofSeconds(2));
        assertThat(row().isIdle()).isTrue();
        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aCommitReachesItsPartitionsThoughItsCoordinatorDiesOnAnsweringIt() {
        succeed(till.write(orders, "ordered"));
        succeed(till.end(true));

        till.coordinator().kill();
        cluster.runFor(ofSeconds(4));

        assertThat(row().isIdle()).isTrue();
        assertThat(orders.consumeCommitted()).containsExactly("ordered");
    }

    @Test
    void aCoordinatorThatIsCutOffGivesNoFinalAnswer() {
        TransactionDesk deposed = desk();
        cluster.isolate(till.coordinator());

        assertThat(cluster.await(deposed.describe(ID)).ruling()).isEqualTo(Ruling.NOT_COORDINATOR);
        assertThat(cluster.await(deposed.list(null))).isEmpty();
    }

    @Test
    void aDeletedTenantsIdIsForgotten() {
        succeed(till.write(orders, "ordered"));
        succeed(till.end(true));
        cluster.administer(new TenantCommand.Delete("shop", true));
        cluster.runFor(ofSeconds(1));
        assertThat(cluster.await(desk().describe(ID)).ruling()).isEqualTo(Ruling.UNKNOWN_PRODUCER);
        cluster.runFor(ofSeconds(15));

        start();

        assertThat(row().serial()).as("that of a new row").isOne();
    }

    @Test
    void afterAnAcceptedLossAnIdGetsANewProducerId() {
        long producerId = row().grant().producerId();
        cluster.runFor(ofSeconds(1));
        cluster.nodes().getLast().kill();
        cluster.runFor(ofSeconds(10));
        succeed(till.write(orders, "lost"));
        succeed(till.end(true));
        cluster.runFor(ofSeconds(5));
        cluster.nodes().subList(0, 2).forEach(SimulatedNode::wipeDisk);
        cluster.heal();
        cluster.runFor(ofSeconds(15));
        cluster.topology().journals().forEach(journal -> cluster.administer(new AdminCommand.AcceptLoss(journal.id())));
        cluster.healAndSettle();
        assertThat(cluster.await(till.write(orders, "refused"))).isFalse();

        TransactionalProducer successor = start();
        succeed(successor.write(orders, "ordered"));
        succeed(successor.end(true));

        cluster.runFor(ofSeconds(2));
        assertThat(row().isIdle()).isTrue();
        assertThat(row().grant().producerId()).isNotEqualTo(producerId);
        assertThat(orders.consumeCommitted()).contains("ordered").doesNotContain("lost", "refused");
    }

    private TransactionalProducer start() {
        var producer = new TransactionalProducer(cluster, ID, Protocol.KIP_890, ofSeconds(30));
        succeed(producer.init());
        return producer;
    }

    private TransactionDesk desk() {
        return till.coordinator().broker().service(TransactionDesk.class);
    }

    private TransactionRow row() {
        return Objects.requireNonNull(cluster.await(desk().describe(ID)).row());
    }

    private void succeed(CompletableFuture<Boolean> call) {
        assertThat(cluster.await(call)).isTrue();
    }
}

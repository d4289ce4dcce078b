package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.JournalKind;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.TransactionalProducer;

/** The controllers go back to before some journals were made. */
class ForgottenJournalsTest {
    private static final Map<String, String> CLEANED =
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "100");

    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).pool(1, 1).start();

    @Test
    void aTableThatWasNotCleanedKeepsItsOldKeys() {
        assertThat(readAfterTheLoss(Map.of("cleanup.policy", "compact"), cluster::acceptLossInQuorum))
                .contains("tea=1");
    }

    @Test
    void aTableThatWasCleanedInTheForgottenJournalKeepsItsOldKeys() {
        assertThat(readAfterTheLoss(CLEANED, cluster::acceptLossInQuorum)).contains("tea=1");
    }

    @Test
    void aCleanedTableKeepsItsOldKeysThoughTheAddedNodeIsGone() {
        List<String> left = readAfterTheLoss(CLEANED, () -> {
            cluster.nodes().getLast().retire();
            cluster.acceptLossInQuorum();
        });

        assertThat(left).contains("tea=1");
    }

    @Test
    void anOpenTransactionEndsThoughItsCoordinatorsJournalComesBackAsAHotOne() {
        SimulatedPartition orders = cluster.createPartition("acme.orders");
        cluster.healAndSettle();
        Runnable rollBack = cluster.backUpControllers();
        var till =
                new TransactionalProducer(cluster, "acme.till", TransactionalProducer.Protocol.KIP_890, ofSeconds(60));
        assertThat(cluster.await(till.init())).isTrue();
        assertThat(cluster.await(till.write(orders, "paid"))).isTrue();
        assertThat(cluster.await(till.end(true))).isTrue();
        assertThat(cluster.await(till.write(orders, "undecided"))).isTrue();
        int coordinating = till.coordinatingJournal().id();
        cluster.runFor(ofSeconds(1));

        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(180));

        assertThat(cluster.topology().journal(coordinating).kind()).isEqualTo(JournalKind.HOT);
        orders.produce("shipped").awaitAcknowledged();
        assertThat(orders.consumeCommitted()).containsExactly("paid", "shipped");
    }

    @Test
    void aCleanedTableKeepsItsOldKeysThoughItsJournalsNodesAreHeardAfterTheEraHasBegun() {
        assertThat(readAfterTheLoss(CLEANED, cluster::acceptLossBeforeAnyNodeIsHeard))
                .contains("tea=1");
    }

    @Test
    @ExpectedToFail(
            value = "Nothing that runs knows of that journal, so nobody waits for it",
            withExceptions = AssertionError.class)
    void aCleanedTableKeepsItsOldKeysThoughAllItsJournalsNodesReturnLater() {
        SimulatedCluster grown = SimulatedCluster.withNodes(3).start();
        SimulatedPartition table = grown.createTopic("acme.prices", 1, CLEANED).getFirst();
        table.produce("tea=1").awaitAcknowledged();
        Runnable rollBack = grown.backUpControllers();
        int added = grown.createJournalOnAddedNodes();
        table.moveTo(added);
        table.produce("milk=2").awaitAcknowledged();
        grown.runFor(ofSeconds(10));
        grown.retireNodesOf(added);

        rollBack.run();
        grown.acceptLossInQuorum();
        grown.healAndSettle();
        grown.nodes().forEach(SimulatedNode::returnWithItsDisk);
        grown.healAndSettle();

        assertThat(table.readRecords().stream().map(record -> record.text())).contains("tea=1");
    }

    @Test
    void aPartitionWithNoFirstPieceKeepsItsMessagesBeforeTheClusterIsFinalised() {
        SimulatedCluster grown = SimulatedCluster.withNodes(3).unfinalised().start();
        SimulatedPartition orders = grown.createPartition("acme.orders");
        grown.healAndSettle();
        Runnable rollBack = grown.backUpControllers();
        orders.moveTo(grown.createJournalOnAddedNodes());
        orders.produce("paid").awaitAcknowledged();
        grown.runFor(ofSeconds(10));

        rollBack.run();
        grown.acceptLossInQuorum();
        grown.healAndSettle();

        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    private List<String> readAfterTheLoss(Map<String, String> settings, Runnable acceptLoss) {
        SimulatedPartition table =
                cluster.createTopic("acme.prices", 1, settings).getFirst();
        table.produce("tea=1").awaitAcknowledged();
        cluster.healAndSettle();
        int firstForgotten = cluster.topology().journals().size();
        Runnable rollBack = cluster.backUpControllers();

        cluster.addNode();
        cluster.runUntil(() -> cluster.topology().journals().size() > firstForgotten, ofSeconds(20));
        cluster.healAndSettle();
        table.moveTo(firstForgotten);
        table.produce("milk=2").awaitAcknowledged();
        cluster.runFor(ofSeconds(10));

        rollBack.run();
        acceptLoss.run();
        cluster.healAndSettle();
        table.produce("rice=3").awaitAcknowledged();
        return table.readRecords().stream().map(record -> record.text()).toList();
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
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
    void aCleanedTableKeepsItsOldKeysThoughAllItsJournalsNodesReturnLater() {
        var story = new CleanedOnAddedNodes(SimulatedCluster.withNodes(3).start());

        story.loseMetadataWhileItsNodesAreDown(3);

        story.assertThatItWaitsAndThenKeepsItsKeys();
    }

    /** That one may be a replica that had fallen behind. */
    @Test
    void oneLogOfAForgottenJournalIsNotEnough() {
        var story = new CleanedOnAddedNodes(SimulatedCluster.withNodes(3).start());

        story.loseMetadataWhileItsNodesAreDown(2);

        story.assertThatItWaitsAndThenKeepsItsKeys();
    }

    @Test
    void twoLogsOfAForgottenJournalAreEnough() {
        var story = new CleanedOnAddedNodes(SimulatedCluster.withNodes(3).start());

        story.loseMetadataWhileItsNodesAreDown(1);

        story.grown.healAndSettle();
        assertThat(story.keys()).contains("tea=1");
    }

    @Test
    void movesFromBeforeTheFinalisationAreCountedAtIt() {
        var story = new CleanedOnAddedNodes(
                SimulatedCluster.withNodes(3).unfinalisedAt(2).start());
        story.grown.giveNewNodes(Build.THIS);
        for (SimulatedNode node : story.grown.nodes()) {
            node.install(Build.THIS);
            node.restart();
            story.grown.healAndSettle();
        }
        assertThat(story.grown.administer(new AdminCommand.FinaliseUpgrade()).isOk())
                .isTrue();
        story.grown.runFor(ofSeconds(10));

        story.loseMetadataWhileItsNodesAreDown(3);

        story.assertThatItWaitsAndThenKeepsItsKeys();
    }

    /** The first forgotten journal's log is all that counts the second. */
    @Test
    void aJournalIsAwaitedThatOnlyAnotherForgottenOneCounts() {
        var story = new CleanedOnAddedNodes(SimulatedCluster.withNodes(3).start());
        IntStream.range(0, 3).forEach(_ -> story.grown.addNode());
        story.grown.healAndSettle();
        story.grown.createPartition("other.later");
        story.grown.healAndSettle();
        story.moveAndClean(story.grown.topology().journals().getLast().id());

        story.loseMetadataWhileItsNodesAreDown(3);

        story.assertThatItWaitsAndThenKeepsItsKeys();
    }

    @Test
    void aNodeThatIsDeclaredLostHoldsUpNoJournalThatHasTwoLogs() {
        SimulatedCluster six = SimulatedCluster.withNodes(6).start();
        SimulatedPartition orders =
                six.createPartitionOn("acme.orders", Map.of(), six.nodes().subList(3, 6));
        orders.produce("paid").awaitAcknowledged();
        Runnable rollBack = six.backUpControllers();
        six.node(5).retire();
        rollBack.run();
        six.acceptLossInQuorum();
        six.heal();
        six.runFor(ofSeconds(30));
        assertThat(orders.row().isUnverified()).isTrue();

        six.node(5).declareLost();

        six.runUntil(() -> !six.isAuditing() && orders.isServed(), ofSeconds(10));
        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    /** A table has moved to a journal on three added nodes, and has been cleaned there. */
    private static final class CleanedOnAddedNodes {
        final SimulatedCluster grown;
        private final SimulatedPartition table;
        private final Runnable rollBack;
        private int added;

        CleanedOnAddedNodes(SimulatedCluster grown) {
            this.grown = grown;
            table = grown.createTopic("acme.prices", 1, CLEANED).getFirst();
            table.produce("tea=1").awaitAcknowledged();
            rollBack = grown.backUpControllers();
            moveAndClean(grown.createJournalOnAddedNodes());
        }

        void moveAndClean(int journal) {
            added = journal;
            table.moveTo(added);
            table.produce("milk=2").awaitAcknowledged();
            grown.runFor(ofSeconds(10));
        }

        void loseMetadataWhileItsNodesAreDown(int count) {
            grown.topology().journal(added).replicas().stream()
                    .limit(count)
                    .map(grown::node)
                    .forEach(SimulatedNode::retire);
            rollBack.run();
            grown.acceptLossInQuorum();
            for (int round = 0; round < 6; round++) {
                grown.heal();
                grown.runFor(ofSeconds(15));
            }
        }

        void assertThatItWaitsAndThenKeepsItsKeys() {
            assertThat(grown.isAuditing()).isTrue();
            assertThat(grown.topology().waitingFor(grown.topology().journal(added)))
                    .contains("two of its logs");

            grown.nodes().forEach(SimulatedNode::returnWithItsDisk);
            grown.healAndSettle();

            assertThat(keys()).contains("tea=1");
        }

        List<String> keys() {
            return table.readRecords().stream().map(record -> record.text()).toList();
        }
    }

    @Test
    void aPartitionWithNoFirstPieceKeepsItsMessagesBeforeTheClusterIsFinalised() {
        SimulatedCluster grown = SimulatedCluster.withNodes(3).unfinalisedAt(2).start();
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

package quire.simulator;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;
import quire.spi.BucketSettings;

/** Backups hold what somebody removed, but only the latest holds what has expired. */
class ExpiryAndBackupsTest {
    private static final BucketSettings SETTINGS = new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 120_000);

    private static SimulatedCluster start(Blueprint blueprint) {
        return blueprint.bucket(SETTINGS).start();
    }

    private static SimulatedPartition keeping(SimulatedCluster cluster, int seconds) {
        SimulatedPartition orders = cluster.createTopic(
                        "shop.orders", 1, Map.of(Topic.RETENTION_MS, "" + 1000 * seconds))
                .getFirst();
        // The journals are new, and their leaders vouch only for what is written well within their terms.
        cluster.runFor(ofSeconds(2));
        return orders;
    }

    /** Fails if the restore says that anything is missing. */
    private static SimulatedPartition restored(SimulatedCluster old, long asOfMillis) {
        return Remains.of(old)
                .restore(-1, OptionalLong.of(asOfMillis), BackupWorkload::keepingAll)
                .cluster()
                .partitions()
                .getFirst();
    }

    private static List<String> texts(SimulatedPartition partition) {
        return Remains.readAll(partition).values().stream()
                .map(KeyedRecord::text)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierRestoreGivesWhatHasNotExpiredSinceAndReportsNoLoss(boolean hasMoved) {
        SimulatedCluster old = start(SimulatedCluster.withNodes(3));
        SimulatedPartition orders = keeping(old, 20);
        orders.produce("the first order").awaitAcknowledged();
        if (hasMoved) {
            orders.moveTo((orders.journal() + 1) % old.topology().journals().size());
        }
        orders.produce("the second order").awaitAcknowledged();
        old.runFor(ofSeconds(14));
        orders.produce("the third order").awaitAcknowledged();
        old.runFor(ofSeconds(2));
        long then = old.wallMillis();

        old.runUntil(
                () -> old.bucketWatch().objectsHolding("the first order").isEmpty()
                        && old.bucketWatch().objectsHolding("the second order").isEmpty(),
                ofSeconds(15));

        SimulatedPartition back = restored(old, then);
        assertThat(texts(back)).containsExactly("the third order");
        back.produce("the fourth order").awaitAcknowledged();
        back.cluster.runFor(ofSeconds(30));
        assertThat(texts(back)).containsExactly("the third order", "the fourth order");
    }

    @Test
    void anEarlierRestoreOfATopicThatHasAllExpiredSinceIsEmptyAndTakesWrites() {
        SimulatedCluster old = start(SimulatedCluster.withNodes(3));
        keeping(old, 5).produce("the first order").awaitAcknowledged();
        old.runFor(ofSeconds(2));
        long then = old.wallMillis();
        old.runUntil(() -> old.bucketWatch().objectsHolding("the first order").isEmpty(), ofSeconds(15));

        SimulatedPartition back = restored(old, then);
        assertThat(back.produce("the second order").awaitAcknowledged()).isPositive();
        back.cluster.runFor(ofSeconds(30));
        assertThat(back.cluster
                        .bucketWatch()
                        .stateAt(back.leader(), back.journal())
                        .localBytes())
                .isZero();
        assertThat(texts(back)).containsExactly("the second order");
        assertThat(back.leader().broker().status().warnings())
                .noneMatch(line -> line.contains("lost") || line.contains("bug"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatALoweredRetentionRemovesIsHeldEvenIfTheNodesRestart(boolean restarts) {
        SimulatedCluster old = start(SimulatedCluster.withNodes(3));
        SimulatedPartition orders = keeping(old, 3600);
        orders.produce("the first order").awaitAcknowledged();
        old.runFor(ofSeconds(3));
        long then = old.wallMillis();
        old.administer(new AdminCommand.ConfigureTopic(
                orders.topic().number(), Map.of(Topic.RETENTION_MS, "4000"), List.of()));
        if (restarts) {
            old.nodes().forEach(SimulatedNode::restart);
            old.healAndSettle();
        }
        old.runFor(ofSeconds(30));
        assertThat(Remains.readAll(orders)).isEmpty();

        assertThat(texts(restored(old, then))).containsExactly("the first order");
    }

    @Test
    void whatIsDeletedBeforeItExpiresIsHeld() {
        SimulatedCluster old = start(SimulatedCluster.withNodes(3));
        SimulatedPartition orders = keeping(old, 10);
        orders.produce("the first order").awaitAcknowledged();
        old.runFor(ofSeconds(2));
        long then = old.wallMillis();
        old.await(orders.trimVia(orders.leader(), 1));
        old.runFor(ofSeconds(30));

        assertThat(texts(restored(old, then))).containsExactly("the first order");
    }

    @Test
    void beforeTheUpgradeIsFinalisedBackupsHoldWhatHasExpired() {
        SimulatedCluster old = start(SimulatedCluster.withNodes(3).unfinalisedAt(2));
        keeping(old, 5).produce("the first order").awaitAcknowledged();
        old.runFor(ofSeconds(30));

        assertThat(old.bucketWatch().objectsHolding("the first order")).isNotEmpty();
    }
}

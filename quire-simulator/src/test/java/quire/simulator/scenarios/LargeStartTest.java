package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.model.metadata.NodeCondition;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** A node whose catalog and partitions take it seconds to go through. */
class LargeStartTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(4).pool(2, 0).partitionsPerTurn(8).start();
    private final List<SimulatedPartition> partitions = cluster.createTopic("orders", 64, Map.of());
    private final SimulatedNode node = cluster.node(3);

    @Test
    void aNodeIsNotFencedWhileItLoadsItsCatalog() {
        restartAndLoadFor(ofSeconds(15));

        cluster.runUntil(() -> isFenced() || node.broker().cluster().version() > 0, ofSeconds(16));

        assertThat(isFenced()).isFalse();
        cluster.healAndSettle();
    }

    /** Its leaders' entries go unanswered meanwhile. */
    @Test
    void aNodeIsNotDemotedWhileItLoadsItsCatalog() {
        restartAndLoadFor(ofSeconds(15));

        assertStaysUndemoted(cluster, node.id());
    }

    @Test
    void aNodeIsNotDemotedWhileItTakesOnItsReplicas() {
        var large =
                SimulatedCluster.withNodes(3).pool(50, 0).partitionsPerTurn(1).start();
        for (int topic = 0; topic < 300; topic++) {
            large.createTopic("orders" + topic, 1, Map.of()).forEach(partition -> partition.produce("before"));
        }
        large.runFor(ofSeconds(10));

        large.node(2).restart();

        assertStaysUndemoted(large, large.node(2).id());
    }

    private static void assertStaysUndemoted(SimulatedCluster cluster, int node) {
        for (int second = 0; second < 25; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(cluster.topology().conditionOf(node)).isEqualTo(NodeCondition.HEALTHY);
        }
    }

    @Test
    void aNodeThatNeverEndsItsLoadingIsFenced() {
        restartAndLoadFor(ofSeconds(600));

        cluster.runFor(ofSeconds(36));

        assertThat(isFenced()).isTrue();
    }

    private void restartAndLoadFor(Duration time) {
        node.restart();
        node.occupyMaintenanceThread(time);
        cluster.runFor(ofSeconds(1));
    }

    private boolean isFenced() {
        return !cluster.topology().takesWork(node.id());
    }

    @Test
    void aStartingNodeTakesOnLargeReplicasOneAtATime() {
        partitions.forEach(partition -> partition.produce("before"));
        cluster.runFor(ofSeconds(10));

        node.restart();
        cluster.runUntil(() -> node.broker().cluster().version() > 0, ofSeconds(5));

        assertThat(node.broker().status().replicas()).hasSizeBetween(1, 2);
        cluster.healAndSettle();
        assertThat(node.broker().status().replicas()).hasSize(6);
        assertThat(partitions)
                .allSatisfy(partition -> assertThat(partition.consumeAll()).containsExactly("before"));
    }
}

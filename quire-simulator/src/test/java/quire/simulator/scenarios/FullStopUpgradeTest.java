package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Build;
import quire.model.metadata.NodeInfo;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** From cluster version 1. The simulator itself fails any node that is registered at a version which its build doesn't support. */
class FullStopUpgradeTest {
    /** Nodes 0 to 2 are the controllers. */
    private static final class OldCluster {
        final SimulatedCluster cluster;
        final SimulatedPartition orders;

        OldCluster(long seed) {
            cluster = SimulatedCluster.withNodes(5).seed(seed).atFirstVersion().start();
            orders = cluster.createPartition("acme.orders");
            orders.produce("before").awaitAcknowledged();
        }

        void upgrade(List<SimulatedNode> nodes) {
            nodes.forEach(SimulatedNode::kill);
            nodes.forEach(node -> node.install(Build.THIS));
            nodes.forEach(SimulatedNode::start);
            cluster.runFor(ofSeconds(30));
        }

        void upgradeAllButTheLast() {
            cluster.node(4).kill();
            upgrade(cluster.nodes().subList(0, 4));
        }

        AdminResult order(AdminCommand command) {
            return cluster.await(cluster.node(3).broker().administer(List.of(command), 5000))
                    .getFirst();
        }

        void assertWorksAt(int version) {
            assertThat(cluster.clusterVersion()).isEqualTo(version);
            orders.produce("after").awaitAcknowledged();
            assertThat(orders.consumeAll()).containsExactly("before", "after");
        }
    }

    @Test
    void nothingIsServedUntilTheLastNodeHasComeAndTheVersionHasRisen() {
        var old = new OldCluster(1);

        old.upgradeAllButTheLast();

        assertThat(old.cluster.clusterVersion()).isOne();
        assertThat(old.cluster.topology().nodes().values()).noneMatch(NodeInfo::isRunning);
        assertThat(old.order(new AdminCommand.FinaliseUpgrade()).message()).contains("waits for nodes [4]");

        old.upgrade(List.of(old.cluster.node(4)));
        old.assertWorksAt(2);
    }

    @Test
    void onlyANodeThatIsDownCanBeDeclaredLostWhichEndsTheWait() {
        var old = new OldCluster(1);
        old.upgradeAllButTheLast();

        assertThat(old.order(new AdminCommand.DeclareLost(2)).message()).contains("is running");
        assertThat(old.order(new AdminCommand.DeclareLost(4)).isOk()).isTrue();

        old.cluster.runFor(ofSeconds(20));
        old.assertWorksAt(2);
        old.cluster.giveNewNodes(Build.THIS);
        old.cluster.node(4).start();
        old.cluster.healAndSettle();
        assertThat(old.cluster.node(4).lastWords()).contains("the cluster is at version 2");
    }

    @Test
    void anOlderControllerTurnsAnUpgradedNodeAway() {
        var old = new OldCluster(1);

        old.upgrade(List.of(old.cluster.node(4)));

        assertThat(old.cluster.node(4).lastWords()).contains("supports only 2 to");
        old.assertWorksAt(1);
    }

    @Test
    void upgradedNodesEndWhileAnOlderOneRunsAndCanGoBack() {
        var old = new OldCluster(1);
        Build first =
                old.cluster.node(4).broker().cluster().versions().buildOf(4).orElseThrow();

        old.upgrade(old.cluster.nodes().subList(0, 4));

        assertThat(old.cluster.nodes()).anyMatch(node -> node.lastWords().contains("nodes [4] still run an older"));
        old.cluster.nodes().forEach(SimulatedNode::kill);
        old.cluster.nodes().forEach(node -> node.install(first));
        old.cluster.healAndSettle();
        old.assertWorksAt(1);
    }

    @Test
    void controllersRestoredFromBeforeTheUpgradeDoNotWaitForItAgain() {
        var old = new OldCluster(1);
        Runnable restore = old.cluster.backUpControllers();
        old.upgrade(old.cluster.nodes());

        old.cluster.nodes().forEach(SimulatedNode::kill);
        restore.run();
        old.cluster.acceptLossInQuorum();
        old.cluster.nodes().subList(0, 4).forEach(SimulatedNode::start);
        old.cluster.runFor(ofSeconds(20));

        assertThat(old.cluster.clusterVersion()).isEqualTo(2);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nodesMayBeUpgradedInAnyOrderAmidCrashes(int seed) {
        var old = new OldCluster(seed);
        var random = new SplittableRandom(seed);

        for (int step = 0; step < 25; step++) {
            SimulatedNode node = old.cluster.node(random.nextInt(5));
            node.kill();
            if (random.nextBoolean()) {
                node.install(Build.THIS);
            }
            if (random.nextInt(4) > 0) {
                node.start();
            }
            old.cluster.runFor(ofMillis(random.nextInt(3000)));
        }
        old.upgrade(old.cluster.nodes());
        old.cluster.healAndSettle();

        old.assertWorksAt(2);
    }
}

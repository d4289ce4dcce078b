package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class RollingUpgradeTest {
    private static final Build NEXT = new Build("next", Build.THIS.oldest(), Build.THIS.newest() + 1);

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(4).start();

    @Test
    void nodesCanGoBackUntilTheUpgradeIsFinalisedAndAreRefusedAfterwards() {
        cluster.nodes().forEach(node -> roll(node, NEXT));
        roll(cluster.node(3), Build.THIS);
        cluster.node(3).kill();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.administer(new AdminCommand.FinaliseUpgrade()).message())
                .contains("nodes [3] last ran");
        assertThat(cluster.clusterVersion()).isEqualTo(Build.THIS.newest());

        roll(cluster.node(3), NEXT);
        cluster.giveNewNodes(NEXT);
        assertThat(cluster.administer(new AdminCommand.FinaliseUpgrade()).isOk())
                .isTrue();
        assertThat(cluster.clusterVersion()).isEqualTo(NEXT.newest());

        roll(cluster.node(3), Build.THIS);
        assertThat(cluster.node(3).lastWords()).contains("the cluster is at version " + NEXT.newest());
    }

    @Test
    void aLostNodeDoesNotHoldUpTheFinalisationAndReturnsOnlyOnTheNewRelease() {
        cluster.nodes().subList(0, 3).forEach(node -> roll(node, NEXT));
        cluster.giveNewNodes(NEXT);
        cluster.node(3).kill();
        cluster.node(3).declareLost();

        assertThat(cluster.administer(new AdminCommand.FinaliseUpgrade()).isOk())
                .isTrue();

        assertThat(cluster.clusterVersion()).isEqualTo(NEXT.newest());
        cluster.node(3).start();
        cluster.healAndSettle();
        assertThat(cluster.node(3).lastWords()).contains("the cluster is at version " + NEXT.newest());
    }

    @Test
    void controllersRestoredFromBeforeTheUpgradeLearnItsVersionFromTheNodes() {
        cluster.nodes().forEach(node -> roll(node, NEXT));
        Runnable restore = cluster.backUpControllers();
        cluster.administer(new AdminCommand.FinaliseUpgrade());
        cluster.runFor(Duration.ofSeconds(1));

        cluster.nodes().forEach(SimulatedNode::kill);
        restore.run();
        assertThat(cluster.clusterVersion()).isEqualTo(Build.THIS.newest());
        cluster.acceptLossInQuorum();
        cluster.healAndSettle();

        assertThat(cluster.clusterVersion()).isEqualTo(NEXT.newest());
    }

    private void roll(SimulatedNode node, Build build) {
        node.install(build);
        node.restart();
        cluster.healAndSettle();
    }
}

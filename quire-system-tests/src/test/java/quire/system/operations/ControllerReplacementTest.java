package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;
import quire.system.TestCluster;

/** The runbook's procedure with only three controllers, where the roll-out briefly leaves no majority. */
class ControllerReplacementTest {
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3);

    @Test
    void anEmptyMachineAtANewAddressTakesALostControllersPlace() {
        cluster.quire("topic", "create", "orders").checked();
        cluster.quireWithInput("paid\n", "produce", "orders").checked();
        NodeProcess replaced = cluster.node(3);

        replaced.kill();
        Directories.delete(replaced.data());
        replaced.moveTo(cluster.sparePort());
        replaced.start();
        awaitInSync(replaced);
        assertThat(replaced.get("/health/ready").body()).contains("may not vote yet");
        for (NodeProcess other : cluster.nodes().subList(0, 2)) {
            assertThat(other.terminate()).isZero();
            other.restart();
        }
        cluster.awaitReady();

        // Now nothing can be decided or saved without it.
        cluster.node(1).kill();
        cluster.quire("topic", "create", "invoices").checked();
        cluster.quireWithInput("shipped\n", "produce", "orders").checked();
        assertThat(cluster.quire("consume", "orders", "--until-end").checked().lines())
                .containsExactly("paid", "shipped");
    }

    private static void awaitInSync(NodeProcess node) {
        Await.until(
                node + " lacks only its vote",
                Duration.ofMinutes(1),
                () -> node.get("/health/ready").body().strip().lines().count() == 1);
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class StaleMetadataTest {
    @Test
    void aNodeThatHearsTheActiveControllerButCannotReachItLearnsOfItsFencingFromAnotherVoter() {
        var cluster = SimulatedCluster.withNodes(3).seed(1).start();
        cluster.createPartition("orders");
        SimulatedNode controller = cluster.activeController();
        SimulatedNode unheard = cluster.node((controller.id() + 1) % 3);

        cluster.network().cutOneWay(unheard, controller);
        cluster.runUntil(
                () -> !Objects.requireNonNull(cluster.topology().node(unheard.id()))
                        .isRunning(),
                ofSeconds(5));
        long fencedAt = cluster.metadataVersion();
        cluster.runFor(ofSeconds(2));

        assertThat(unheard.broker().cluster().version()).isGreaterThanOrEqualTo(fencedAt);
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.simulator.ControllerTraffic.total;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quire.model.metadata.NodeInfo;
import quire.simulator.ControllerTraffic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

class FloorTrafficTest {
    @Test
    void trafficGrowsNoFasterThanTheNumberOfNodes() {
        ControllerTraffic small = ControllerTraffic.of(12);
        ControllerTraffic thrice = ControllerTraffic.of(36);

        assertThat((double) total(thrice.sent()) / total(small.sent())).isLessThan(3);
        assertThat((double) total(thrice.received()) / total(small.received())).isLessThan(3);
        // The controller's node takes less of the whole as that grows.
        assertThat((double) total(thrice.others()) / total(small.others())).isLessThan(3.75);
    }

    @Test
    void aNodeThatMayNowHaveToBackUpTheCatalogLearnsTheFloorsOfIdleJournals() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(8).pool(2, 0).start();
        List<SimulatedPartition> partitions = cluster.createTopic("orders", 128, Map.of());
        partitions.forEach(partition -> partition.produce("last"));
        cluster.runFor(ofSeconds(5));
        Set<Integer> keepers = cluster.topology().keepersOfAllFloors();

        cluster.node(cluster.topology().journal(0).replicas().getLast()).setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(() -> !keepers.containsAll(cluster.topology().keepersOfAllFloors()), ofSeconds(60));
        cluster.runFor(ofSeconds(30));

        assertThat(cluster.topology().keepersOfAllFloors())
                .allSatisfy(
                        node -> assertThat(cluster.node(node).broker().cluster().topology())
                                .isEqualTo(cluster.topology()));
    }
}

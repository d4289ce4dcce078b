package quire.simulator.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

class HistoryReadTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(6).journalsPerNode(2).start();

    @Test
    void reads() {
        SimulatedPartition orders = cluster.createPartition("acme.orders");
        cluster.createTopic("other.wide", 100, Map.of());
        cluster.healAndSettle();
        List<String> all = new java.util.ArrayList<>();
        for (var row : cluster.topology().journals()) {
            if (row.id() != orders.journal()) {
                all.addAll(orders.fill(50));
                orders.moveTo(row.id());
                assertThat(orders.consumeAll()).isEqualTo(all);
            }
        }
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;

class JournalRateTest {
    @Test
    void aLeaderReportsTheRateAtWhichItsJournalGrowsAndNothingOnceThatStops() {
        var cluster = SimulatedCluster.withNodes(3).start();
        var orders = cluster.createPartition("orders");
        for (int i = 0; i < 100; i++) {
            orders.produce("paid " + (100 + i));
            cluster.runFor(ofMillis(50));
        }

        var busy = orders.leader().statusOf(orders);
        cluster.runFor(ofSeconds(5));
        var idle = orders.leader().statusOf(orders);

        assertThat(busy.bytesPerSecond()).isPositive().isCloseTo(idle.retainedBytes() / 5, withinPercentage(10));
        assertThat(idle.bytesPerSecond()).isZero();
        assertThat(orders.followers().getFirst().statusOf(orders).retainedBytes())
                .isEqualTo(idle.retainedBytes());
    }
}

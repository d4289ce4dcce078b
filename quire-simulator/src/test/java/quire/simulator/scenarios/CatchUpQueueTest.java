package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus;
import quire.flow.BackgroundBudget;
import quire.flow.Work;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.spi.BudgetService;

/** A node copies three journals at a time, and here it is behind on four. */
class CatchUpQueueTest {
    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3)
            .journalsPerNode(2)
            .catchUpBytesPerSecond(100_000)
            .copyReplyBytes(4 << 10)
            .start();

    @Test
    void aReplicaThatWaitsForItsTurnLetsGoOfWhatHasBeenTrimmed() {
        List<SimulatedPartition> partitions = cluster.createTopic("orders", 4, Map.of());
        SimulatedNode returning = partitions.getFirst().leader();
        partitions.forEach(partition -> partition.fill(50));
        cluster.runFor(ofSeconds(6));
        returning.kill();
        for (SimulatedPartition partition : partitions) {
            partition.awaitLeaderOtherThan(returning);
            partition.fill(400);
            cluster.await(partition.trimVia(partition.leader(), 40));
        }

        returning.start();
        cluster.runFor(ofSeconds(3));

        assertThat(partitions)
                .allMatch(partition -> returning.statusOf(partition).role() == BrokerStatus.Role.COPYING);
        assertThat(partitions.stream().map(returning::startOffsetOf)).contains(40L);
        cluster.healAndSettle();
        partitions.forEach(
                partition -> assertThat(partition.consumeAllFrom(returning)).hasSize(410));
    }

    @Test
    void sourcesMayOutrunTheJournalsThatWaitForTheirTurnToo() {
        List<SimulatedPartition> partitions = cluster.createTopic("orders", 4, Map.of());
        SimulatedNode returning = partitions.getFirst().leader();
        returning.kill();
        for (SimulatedPartition partition : partitions) {
            partition.awaitLeaderOtherThan(returning);
            partition.fill(1000);
        }
        returning.start();
        cluster.runFor(ofSeconds(2));

        for (SimulatedPartition partition : partitions) {
            SimulatedNode source = partition.followers().stream()
                    .filter(node -> node != returning)
                    .findFirst()
                    .orElseThrow();
            BackgroundBudget budget =
                    source.broker().service(BudgetService.class).budget();
            long before = budget.bytesPerSecond(Work.COPY);
            partition.fill(100);
            cluster.runFor(ofMillis(100));

            assertThat(returning.statusOf(partition).role()).isEqualTo(BrokerStatus.Role.COPYING);
            assertThat(budget.bytesPerSecond(Work.COPY)).isGreaterThan(before);
            cluster.runFor(ofSeconds(1));
        }
    }
}

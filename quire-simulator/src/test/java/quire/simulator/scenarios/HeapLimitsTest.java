package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.model.Outcome;
import quire.model.metadata.AdminResult;
import quire.model.metadata.ClusterState;
import quire.model.metadata.PartitionLimits;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

/** The nodes report the least heap, 64 MiB, which has room for 87,381 written partitions and 43,690 topics. */
class HeapLimitsTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).maxProducers(100).start();

    @Test
    void aFirstWriteThatTheHeapHasNoRoomForIsRefusedWhileOtherPartitionsGoOn() {
        List<SimulatedPartition> partitions = cluster.createTopic("wide", 90_000, Map.of());
        for (int from = 0; from < 89_000; from += 500) {
            partitions.subList(from, from + 500).forEach(partition -> partition.produce("first"));
            cluster.runFor(ofMillis(300));
        }

        assertThat(partitions.getLast().produce("first").awaitOutcome()).isEqualTo(Outcome.HEAP_FULL);
        partitions.getFirst().produce("second").awaitAcknowledged();
    }

    @Test
    void aTopicThatTheHeapHasNoRoomForIsRefused() {
        assertThat(creationAmong(43_689)).matches(AdminResult::isOk);
        assertThat(creationAmong(43_690).message()).contains("heap");
    }

    private AdminResult creationAmong(int topics) {
        var counts = new PartitionLimits.Counts(topics, topics);
        return PartitionLimits.check(
                "new", 0, 1, counts, _ -> 0, new ClusterState().catalog().tenants(), cluster.topology());
    }
}

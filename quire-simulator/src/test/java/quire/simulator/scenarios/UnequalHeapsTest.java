package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class UnequalHeapsTest {
    @Test
    void aLeaderRemembersNoMoreProducersThanItsSmallestFollowerCanHold() {
        var cluster = SimulatedCluster.withNodes(3).start();
        var events = cluster.createPartition("events");
        SimulatedNode small = events.followers().getFirst();
        small.restartWithRoomFor(16);
        cluster.healAndSettle();

        IntStream.range(0, 100)
                .forEach(id -> events.produce(Attempt.Content.idempotent("hello", id, 0))
                        .awaitAcknowledged());
        cluster.runFor(ofSeconds(1));

        assertThat(events.leader()).isNotEqualTo(small);
        assertThat(small.statusOf(events).producers()).isLessThanOrEqualTo(16);
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** The node that stops leads four quiet journals, each with three tenants. */
class StopInTurnsTest {
    private static final Duration BETWEEN_WRITES = ofMillis(25);

    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(4).controllers(3).pool(4, 0).start();
    private final SimulatedNode node = cluster.nodes().getLast();
    private final List<SimulatedPartition> led = IntStream.range(0, 48)
            .mapToObj(tenant -> cluster.createTopic("shop" + tenant + ".orders", 1, Map.of())
                    .getFirst())
            .toList()
            .stream()
            .filter(partition -> partition.leader() == node)
            .toList();

    @Test
    void busyJournalsGoOneByOneAndTakeWritesUntilThen() {
        writeFor(ofSeconds(5));
        assertThat(node.journalsLed()).isEqualTo(4);

        node.broker().beginStop();
        writeFor(ofMillis(300));

        for (int left = 3; left > 0; left--) {
            assertThat(node.journalsLed()).isEqualTo(left);
            assertThat(node.broker().hasHandedOver()).isFalse();
            SimulatedPartition last = led.stream()
                    .filter(partition -> partition.leader() == node)
                    .findAny()
                    .orElseThrow();
            Attempt paid = last.produceVia(node, "paid");
            writeFor(ofMillis(500));
            assertThat(paid.wasAcknowledged()).isTrue();
        }
        cluster.runUntil(node.broker()::hasHandedOver, ofMillis(300));
    }

    @Test
    void idleJournalsGoAtOnce() {
        cluster.runFor(ofSeconds(5));

        node.broker().beginStop();

        cluster.runUntil(node.broker()::hasHandedOver, ofMillis(400));
        assertThat(node.journalsLed()).isZero();
    }

    private void writeFor(Duration time) {
        for (long round = 0; round < time.dividedBy(BETWEEN_WRITES); round++) {
            led.forEach(partition -> partition.produce("order"));
            cluster.runFor(BETWEEN_WRITES);
        }
    }
}

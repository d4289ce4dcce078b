package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** Any of a journal's nodes go down, and come back in any order unable to read its last message. The errors pass in the end. */
class BadSectorsInAnOutageTest {
    static LongStream seeds() {
        // In 305 the sound leader resigns in favour of the other two, which the controller doesn't yet know to be down.
        return LongStream.concat(LongStream.range(0, Long.getLong("storage.seeds", 20)), LongStream.of(305));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingIsLost(long seed) {
        Random random = new Random(31 * seed * seed);
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(3 + random.nextInt(4)).seed(seed).start();
        SimulatedPartition orders = cluster.createPartition("orders");
        List<SimulatedNode> replicas = new ArrayList<>(orders.followers());
        replicas.add(orders.leader());
        cluster.runFor(ofSeconds(6));
        orders.produce("precious").awaitAcknowledged();

        List<SimulatedNode> struck =
                replicas.stream().filter(_ -> random.nextInt(5) > 0).toList();
        struck.forEach(node -> node.damageDisk(disk -> disk.breakSectorHolding("precious")));
        for (int step = 0; step < 8; step++) {
            SimulatedNode node = replicas.get(random.nextInt(replicas.size()));
            if (step == 0 || random.nextInt(4) == 0) {
                replicas.stream().filter(_ -> random.nextInt(4) > 0).forEach(SimulatedNode::kill);
            }
            node.start();
            cluster.runFor(ofMillis(random.nextInt(random.nextBoolean() ? 500 : 12_000)));
        }
        struck.forEach(node -> node.failReadsAt(-1));
        replicas.forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));

        assertThat(orders.consumeAll()).containsExactly("precious");
    }
}

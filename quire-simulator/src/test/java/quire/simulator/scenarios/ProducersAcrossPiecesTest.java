package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.simulator.Attempt.Content;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** Each of the three journals has room for a hundred producers. */
class ProducersAcrossPiecesTest {
    private static final Content PAYMENT = Content.idempotent("paid", 0, 0);

    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).journalsPerNode(1).maxProducers(300).start();

    private SimulatedPartition createIn(int journal, String topic) {
        return cluster.createTopic(topic, 6, Map.of()).stream()
                .filter(partition -> partition.journal() == journal)
                .findFirst()
                .orElseThrow();
    }

    private void addProducers(SimulatedPartition partition, int count) {
        IntStream.rangeClosed(1, count)
                .forEach(id ->
                        partition.produce(Content.idempotent("hello", id, 0)).awaitAcknowledged());
    }

    @Test
    void handoffsThatOverfillATableEvictNoNeighbour() {
        SimulatedPartition orders = createIn(0, "shop.orders");
        orders.produce(PAYMENT).awaitAcknowledged();
        for (int journal = 1; journal <= 2; journal++) {
            SimulatedPartition crowded = createIn(journal, "mallory.spam" + journal);
            addProducers(crowded, 95);
            crowded.moveTo(0);
        }
        cluster.runFor(ofSeconds(1));

        assertThat(orders.leader().statusOf(orders).producers()).isBetween(2, 100);
        assertThat(orders.produce(PAYMENT).awaitAcknowledged()).isZero();
    }

    @Test
    void onlyTheOldestOfAHandoffsProducersGoAndStayGoneAfterARestart() {
        SimulatedPartition clicks = createIn(1, "shop.clicks");
        addProducers(clicks, 90);
        addProducers(createIn(0, "other.events"), 20);

        clicks.moveTo(0);
        cluster.runFor(ofSeconds(1));
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.healAndSettle();

        assertThat(clicks.replicas()).allMatch(node -> node.statusOf(clicks).producers() == 88);
        assertThat(clicks.produce(Content.idempotent("hello", 90, 0)).awaitAcknowledged())
                .isEqualTo(89);
    }

    @Test
    void theProducersOfAPieceThatIsLeftBehindGoBeforeAnyOthers() {
        SimulatedPartition orders = createIn(0, "shop.orders");
        SimulatedPartition clicks = createIn(0, "shop.clicks");
        orders.produce(PAYMENT).awaitAcknowledged();
        addProducers(clicks, 60);
        clicks.moveTo(1);
        clicks.moveTo(2);

        addProducers(createIn(0, "other.events"), 45);
        cluster.runFor(ofSeconds(1));

        assertThat(orders.leader().statusOf(orders).producers()).isEqualTo(46);
        assertThat(orders.produce(PAYMENT).awaitAcknowledged()).isZero();
    }
}

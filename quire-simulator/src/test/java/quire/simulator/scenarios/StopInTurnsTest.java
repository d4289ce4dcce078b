package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.feature.queues.delivery.Acknowledgement.Type.ACCEPT;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.QueueSettings;
import quire.simulator.Attempt;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** The node that stops leads four quiet journals, one of which has a queue. */
class StopInTurnsTest extends QueueStory {
    private static final int MANY_CONNECTIONS = 5000;

    private final SimulatedNode node;
    private final List<SimulatedPartition> led;

    StopInTurnsTest() {
        startOn(SimulatedCluster.withNodes(4).pool(4, 0));
        node = jobs.leader();
        led = IntStream.range(0, 48)
                .mapToObj(tenant -> cluster.createTopic("shop" + tenant + ".orders", 1, Map.of())
                        .getFirst())
                .toList()
                .stream()
                .filter(partition -> partition.leader() == node)
                .toList();
        cluster.runFor(ofSeconds(2));
    }

    @Test
    void journalsGoOneByOneAndTakeWritesUntilThen() {
        beginStop(MANY_CONNECTIONS);
        cluster.runFor(ofMillis(250));

        for (int left = 4; left > 0; left--) {
            assertThat(node.journalsLed()).isEqualTo(left);
            assertThat(node.broker().hasHandedOver()).isFalse();
            List<Attempt> writes = led.stream()
                    .filter(partition -> partition.leader() == node)
                    .map(partition -> partition.produceVia(node, "paid"))
                    .toList();
            cluster.runFor(ofMillis(500));
            assertThat(writes).isNotEmpty().allMatch(Attempt::wasAcknowledged);
        }
        assertThat(node.broker().hasHandedOver()).isTrue();
    }

    @Test
    void withFewClientsAllGoAtOnce() {
        beginStop(20);

        cluster.runUntil(node.broker()::hasHandedOver, ofMillis(300));
        assertThat(node.journalsLed()).isZero();
    }

    @Test
    void journalWithAWorkerDoesNotWaitForItsTurn() {
        take(worker, 3);
        say(0, 3, ACCEPT);

        beginStop(MANY_CONNECTIONS);
        cluster.runFor(ofMillis(300));

        assertThat(jobs.leader()).isNotSameAs(node);
        assertThat(node.journalsLed()).isEqualTo(3);
    }

    @Test
    void journalsWithLongJobsAreHandedOverInTimeAndKeepThemHidden() {
        configure(QueueSettings.LOCK_MS, "120000");
        Map<SimulatedPartition, QueueWorker> holders = lockAJobInEachOf(16);
        holders.keySet().forEach(partition -> partition.fill(1));

        beginStop(MANY_CONNECTIONS);
        cluster.runUntil(node.broker()::hasHandedOver, ofMillis(2500));
        node.kill();
        cluster.runFor(ofSeconds(10));

        for (SimulatedPartition partition : holders.keySet()) {
            jobs = partition;
            assertThat(take(new QueueWorker("g", "other"), 1)).containsExactly("1#1");
        }
    }

    private void beginStop(long connections) {
        node.broker().spreadStopFor(connections);
        node.broker().beginStop();
    }
}

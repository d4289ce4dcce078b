package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.simulator.scenarios.MovePolicyTest.MOVABLE;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quire.model.Message.Lane;
import quire.model.metadata.JournalKind;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

/** A consumer that is behind has its leader confirmed for each fetch, so it gets one reply in each such round trip. */
class ConfirmationsBehindEntriesTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(3).seed(1).pool(1, 1).start();
    private final SimulatedPartition partition =
            cluster.createTopic("busy.events", 1, MOVABLE).getFirst();

    @BeforeEach
    void heatUp() {
        Skew.hot(cluster, List.of(partition));
        cluster.runUntil(() -> partition.row().kind() == JournalKind.HOT, ofSeconds(10));
        cluster.runFor(ofSeconds(1));
    }

    @Test
    void theyDoNotWaitForTheEntriesThatQueueOnAHotLink() {
        delayHotLinks(ofMillis(80));
        cluster.runFor(ofSeconds(1));
        Duration before = cluster.elapsed();

        for (int fetch = 0; fetch < 50; fetch++) {
            assertThat(cluster.await(confirm(partition.leader()))).isTrue();
        }

        assertThat(cluster.elapsed().minus(before).dividedBy(50)).isLessThan(ofMillis(20));
    }

    @Test
    void theyDoNotHideFollowersThatGetNoEntries() {
        SimulatedNode leader = partition.leader();
        delayHotLinks(ofSeconds(60));
        cluster.runFor(ofMillis(300));

        var confirmed = confirm(leader);

        assertThat(cluster.await(confirmed)).isFalse();
    }

    private void delayHotLinks(Duration delay) {
        partition.followers().forEach(to -> cluster.network().delayLane(partition.leader(), to, Lane.HOT, delay));
    }

    private CompletableFuture<Boolean> confirm(SimulatedNode leader) {
        return Objects.requireNonNull(partition.ledBy(leader)).confirm();
    }
}

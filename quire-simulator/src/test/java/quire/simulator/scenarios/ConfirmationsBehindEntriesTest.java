package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.simulator.scenarios.MovePolicyTest.MOVABLE;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Message.Lane;
import quire.model.metadata.JournalKind;
import quire.protocol.ReplicationMessage.Append;
import quire.simulator.PlainProducer;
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

    /** A follower reports a gap again after each empty message, and its leader then sends all that follows the gap again. */
    @ParameterizedTest
    @ValueSource(ints = {0, 25, 50, 75})
    void theyDoNotMultiplyWhatIsSentAgainAfterALostMessage(int millisIntoATick) {
        var producer = new PlainProducer(partition, ofSeconds(60));
        int follower = partition.followers().getFirst().id();
        delayHotLinks(ofMillis(80));
        writeAndConfirm(producer, 500 + millisIntoATick);
        Map<Long, Integer> timesSent = new HashMap<>();
        cluster.network().hold(envelope -> {
            boolean isLost = timesSent.isEmpty();
            if (envelope.to() == follower
                    && envelope.message() instanceof Append append
                    && append.journal() == partition.journal()) {
                append.entries().forEach(entry -> timesSent.merge(entry.position(), 1, Integer::sum));
            }
            return isLost && !timesSent.isEmpty();
        });
        int before = producer.acknowledged();

        writeAndConfirm(producer, 1000);

        assertThat(producer.acknowledged()).isGreaterThan(before + 100);
        assertThat(Collections.max(timesSent.values())).isBetween(2, 3);
    }

    private void writeAndConfirm(PlainProducer producer, int millis) {
        for (int each = 0; each < millis; each++) {
            producer.offer("event");
            var _ = confirm(partition.leader());
            cluster.runFor(ofMillis(1));
        }
    }

    private void delayHotLinks(Duration delay) {
        partition.followers().forEach(to -> cluster.network().delayLane(partition.leader(), to, Lane.HOT, delay));
    }

    private CompletableFuture<Boolean> confirm(SimulatedNode leader) {
        return Objects.requireNonNull(partition.ledBy(leader)).confirm();
    }
}

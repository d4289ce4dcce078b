package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.QueueDesk;
import quire.model.TimeOfDay;
import quire.simulator.Bills;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

/** The time by which delays begin and end, while one node's clock is wrong. */
class TimeOfDayTest {
    private static final long ORIGIN_MILLIS = 1_800_000_000_000L;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3).start();
    private final SimulatedNode wrong = cluster.nodes().getFirst();
    private long errorMillis;

    @ParameterizedTest
    @ValueSource(longs = {-300_000, -3000, 0, 3000, 300_000})
    void allNodesGoByTheRightClocks(long error) {
        errorMillis = error;
        startClocks();

        assertThatAllAreRight();
    }

    @ParameterizedTest
    @ValueSource(longs = {-300_000, 300_000})
    void aClockThatIsSetWhileOneNodeIsDownIsDoubtedAtOnceAndThenCorrected(long error) {
        startClocks();
        cluster.nodes().getLast().losePower();
        cluster.runFor(ofSeconds(10));

        errorMillis = error;

        assertThatTheTruthLiesWithin(timeAt(wrong));
        cluster.runFor(ofSeconds(3));
        assertThatAllAreRight();
    }

    @Test
    void twoNodesThatHaveNeverAgreedSayThatTheyDoNotKnow() {
        errorMillis = 300_000;
        cluster.nodes().getLast().losePower();
        cluster.runFor(ofSeconds(10));
        startClocks();

        cluster.nodes().subList(0, 2).forEach(node -> assertThatTheTruthLiesWithin(timeAt(node)));
    }

    @Test
    @ExpectedToFail(
            value = "It goes by its own clock until another node has answered",
            withExceptions = AssertionError.class)
    void aNodeThatHasHeardNoOtherClockSaysThatItDoesNotKnow() {
        errorMillis = 300_000;
        cluster.isolate(wrong);
        startClocks();

        assertThat(timeAt(wrong).isCertain()).isFalse();
    }

    private void assertThatTheTruthLiesWithin(TimeOfDay time) {
        assertThat(time.isCertain()).isFalse();
        assertThat(trueMillis()).isBetween(time.earliestMillis() - 50, time.latestMillis() + 50);
    }

    private void assertThatAllAreRight() {
        cluster.nodes().stream().filter(SimulatedNode::isRunning).forEach(node -> {
            long tolerance = node == wrong && errorMillis != 0 ? 50 : 0;
            assertThat(timeAt(node).earliestMillis()).isCloseTo(trueMillis(), within(tolerance));
            assertThat(timeAt(node).latestMillis()).isCloseTo(trueMillis(), within(tolerance));
        });
    }

    private void startClocks() {
        cluster.nodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> cluster.await(Bills.ask(node, usage -> {
                    usage.keepHoursWith(Bills.hostWith(() -> ownMillis(node)));
                    return CompletableFuture.completedFuture(true);
                })));
        cluster.runFor(ofSeconds(3));
    }

    private TimeOfDay timeAt(SimulatedNode node) {
        return node.broker().service(QueueDesk.class).timeOfDay(ownMillis(node));
    }

    private long ownMillis(SimulatedNode node) {
        return trueMillis() + (node == wrong ? errorMillis : 0);
    }

    private long trueMillis() {
        return ORIGIN_MILLIS + cluster.elapsed().toMillis();
    }
}

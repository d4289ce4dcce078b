package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.Message.Lane;
import quire.model.ToController;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeCondition;
import quire.simulator.PlainProducer;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNetwork;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

/** One node's links or cores are full, and nothing has failed. */
class SaturationTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(5).pool(2, 1).start();
    private final List<SimulatedPartition> partitions = IntStream.range(0, 20)
            .mapToObj(tenant -> cluster.createPartition("tenant" + tenant + ".events"))
            .toList();
    private final SimulatedNode busy = cluster.node(4);
    private final List<Integer> firstEpochs;

    SaturationTest() {
        cluster.runFor(ofSeconds(15));
        firstEpochs = epochs();
    }

    @Test
    void entriesThatWaitSecondsForAFullLinkChangeNoLeaderAndAreStoredOnceInOrder() {
        List<SimulatedPartition> led =
                partitions.stream().filter(one -> one.leader() == busy).toList();
        List<PlainProducer> producers = fillLinks(led);

        cluster.runUntil(() -> producers.stream().allMatch(one -> one.unacknowledged() == 0), ofSeconds(100));

        assertThat(epochs()).isEqualTo(firstEpochs);
        assertThat(producers).isNotEmpty().allMatch(one -> one.refusals().isEmpty());
        cluster.network().limitLinksOf(busy, 0);
        for (SimulatedPartition partition : led) {
            assertThat(partition.consumeAll())
                    .map(text -> Integer.parseInt(text.split(" ", 2)[0]))
                    .isEqualTo(IntStream.range(0, 4).boxed().toList());
        }
    }

    @Test
    void aNodeWhoseDiskHangsIsDemotedThoughItsLinksAreFull() {
        busy.slowDisk(ofSeconds(60));
        fillLinks(partitions);

        cluster.runFor(ofSeconds(3));

        assertThat(busy.condition()).isEqualTo(NodeCondition.STALLED_DISK);
    }

    @ParameterizedTest
    @CsvSource({"0, SLOW_ANSWERS", "700, HEALTHY"})
    void aNodeWhoseLinksAreFullThoughTheOthersCarryFarMoreIsDemotedUnlessItLacksCpu(
            int waitMillis, NodeCondition verdict) {
        busy.reportWaitsForCpu(ofMillis(waitMillis));
        fillLinks(partitions);

        for (int second = 0; second < 8; second++) {
            cluster.nodes().stream().filter(node -> node != busy).forEach(node -> node.reportSentToClients(5 << 20));
            cluster.runFor(ofSeconds(1));
        }

        assertThat(busy.condition()).isEqualTo(verdict);
    }

    @Test
    void consumersOfFreshMessagesThatFillALinkChangeNoLeader() {
        cluster.network().limitLinksOf(busy, 30_000);

        for (int fetch = 0; fetch < 20; fetch++) {
            busy.reportSentToClients(50 << 20);
            cluster.runFor(ofSeconds(3));
        }

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void probesThatRepliesToConsumersCrowdOutForSecondsChangeNoLeader() {
        busy.reportQueueToClients();
        var queued = holdLargeMessagesOfBusy();
        serveConsumers(3);
        queued.deliver();
        serveConsumers(3);

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consumersThatFillALinkGraduallyOrUnderAnEarlierControllerChangeNoLeader(boolean controllerChanges) {
        serveConsumers(controllerChanges ? 0 : 40);
        cluster.network().limitLinksOf(busy, 30_000);
        busy.reportQueueToClients();
        serveConsumers(5);
        if (controllerChanges) {
            cluster.deposeController();
        }

        serveConsumers(40);

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void aWriteThatRepliesToConsumersCrowdOutForSecondsIsNotRefusedInDoubt() {
        PlainProducer producer = new PlainProducer(ledByBusy(), ofSeconds(30));
        busy.reportQueueToClients();
        var crowded = holdLargeMessagesOfBusy();

        producer.offer("paid");
        serveConsumers(4);
        crowded.deliver();
        serveConsumers(3);

        assertThat(producer.refusals()).isEmpty();
        assertThat(producer.unacknowledged()).isZero();
        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void aNodeWhoseLinksAreBrokenIsDemotedThoughItsRepliesMeetAQueue() {
        busy.reportQueueToClients();
        holdLargeMessagesOfBusy();

        serveConsumers(7);

        assertThat(busy.journalsLed()).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "Without a queue, a full link looks like a faulty one",
            withExceptions = AssertionError.class)
    void consumersThatGraduallyFillALinkThatDropsTheExcessChangeNoLeader() {
        serveConsumers(40);
        cluster.network().limitLinksOf(busy, 30_000);

        serveConsumers(20);

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void aQueueOnTheWayToClientsDoesNotExcuseASlowDisk() {
        Skew.quiet(cluster, partitions);
        serveConsumers(40);
        busy.reportQueueToClients();
        busy.slowDisk(ofMillis(100));

        serveConsumers(8);

        assertThat(busy.condition()).isEqualTo(NodeCondition.SLOW_WRITES);
    }

    @Test
    void aFullLinkDoesNotExcuseASlowDisk() {
        Skew.quiet(cluster, partitions);
        serveConsumers(40);
        cluster.network().limitLinksOf(busy, 30_000);
        busy.reportQueueToClients();
        serveConsumers(5);
        assertThat(busy.condition()).isEqualTo(NodeCondition.HEALTHY);

        busy.slowDisk(ofMillis(100));
        serveConsumers(6);

        assertThat(busy.journalsLed()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"800, 2500, true", "800, 3500, false", "100, 2000, false"})
    void aNodeThatHasLatelyWaitedLongForCpuMayBeSilentTwiceAsLong(int waitMillis, int silentMillis, boolean isSpared) {
        cluster.runFor(ofSeconds(30));
        busy.reportWaitsForCpu(ofMillis(waitMillis));
        cluster.runFor(ofSeconds(1));
        busy.reportWaitsForCpu(Duration.ZERO);
        cluster.runFor(ofSeconds(3));

        runInSlices(ofMillis(silentMillis), ofMillis(1));

        assertThat(epochs().equals(firstEpochs)).isEqualTo(isSpared);
    }

    @Test
    @ExpectedToFail(value = "From outside, it looks like a node that has died", withExceptions = AssertionError.class)
    void aNodeThatSuddenlyGetsNoCpuForTwoSecondsKeepsItsJournals() {
        runInSlices(ofSeconds(2), ofMillis(1));

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void theLastNodeToAnswerAfterAStallOfMostIsNotFenced() {
        var most = cluster.network().hold(sent -> sent.message() instanceof ToController && sent.from() != busy.id());
        var last = cluster.network().hold(sent -> sent.message() instanceof ToController && sent.from() == busy.id());
        cluster.runFor(ofSeconds(2));

        most.deliver();
        cluster.runFor(ofMillis(300));
        last.deliver();
        cluster.runFor(ofSeconds(5));

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 600})
    void aNodeThatIsOnlyShortOfCpuKeepsItsJournals(int waitMillis) {
        Skew.quiet(cluster, partitions.subList(0, 10));
        busy.reportWaitsForCpu(ofMillis(waitMillis));

        runInSlices(ofMillis(waitMillis), ofSeconds(45));

        assertThat(epochs()).isEqualTo(firstEpochs);
    }

    @Test
    void shortWaitsForCpuDoNotExcuseLongPauses() {
        Skew.quiet(cluster, partitions.subList(0, 10));
        busy.reportWaitsForCpu(ofMillis(20));

        runInSlices(ofMillis(600), ofSeconds(8));

        assertThat(busy.journalsLed()).isZero();
    }

    @Test
    void aNodeThatKnowsItKeepsFreezingIsDemotedWhateverItsLoadAndItsWaitsForCpu() {
        busy.reportWaitsForCpu(ofMillis(200));
        busy.reportFaults(NodeCondition.SLOW_ANSWERS);

        for (int second = 0; second < 6; second++) {
            busy.reportSentToClients(50 << 20);
            cluster.runFor(ofSeconds(1));
        }

        assertThat(busy.journalsLed()).isZero();
    }

    /** Each message takes three seconds to cross. */
    private List<PlainProducer> fillLinks(List<SimulatedPartition> written) {
        cluster.network().limitLinksOf(busy, 10_000);
        List<PlainProducer> producers = written.stream()
                .map(one -> new PlainProducer(one, ofSeconds(120)))
                .toList();
        producers.forEach(producer -> IntStream.range(0, 4).forEach(_ -> producer.offer("x".repeat(30_000))));
        return producers;
    }

    private SimulatedPartition ledByBusy() {
        return partitions.stream()
                .filter(one -> one.leader() == busy)
                .findFirst()
                .orElseThrow();
    }

    private SimulatedNetwork.Hold holdLargeMessagesOfBusy() {
        return cluster.network()
                .hold(sent -> sent.from() == busy.id() && sent.message().lane() != Lane.CONTROL);
    }

    private void serveConsumers(int seconds) {
        for (int step = 0; step < 5 * seconds; step++) {
            busy.reportSentToClients(2 << 20);
            cluster.runFor(ofMillis(200));
        }
    }

    private void runInSlices(Duration pause, Duration length) {
        for (Duration end = cluster.elapsed().plus(length); cluster.elapsed().compareTo(end) < 0; ) {
            busy.pause();
            cluster.runFor(pause);
            busy.resume();
            cluster.runFor(ofMillis(50));
        }
    }

    private List<Integer> epochs() {
        return cluster.topology().journals().stream().map(JournalRow::epoch).toList();
    }
}

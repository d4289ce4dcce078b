package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Outcome;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.simulator.PlainProducer;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;
import quire.storage.StoreConfig;

/** Producers without sequence numbers send more than the disks can take, and nothing fails. */
class OverloadTest {
    private static final Duration DEFAULT_TIMEOUT = ofSeconds(30);
    private static final String TEXT = "x".repeat(1000);

    private SimulatedCluster cluster = SimulatedCluster.withNodes(3).pool(2, 0).start();
    private SimulatedPartition partition = cluster.createPartition("hot.events");

    @Test
    void aBacklogWaitsForAsLongAsItsClientAsks() {
        slowDisks(ofMillis(100));

        var producer = backlog(partition, 500, DEFAULT_TIMEOUT);

        assertThat(timeToDrain(producer)).isGreaterThan(ofSeconds(4));
        assertThat(producer.refusals()).isEmpty();
        assertStoredOnceInOrder(500);
    }

    @Test
    void nothingOvertakesWritesThatWereRefusedAtTheirTimeout() {
        slowDisks(ofMillis(100));
        var producer = backlog(partition, 500, ofSeconds(3));

        cluster.runFor(ofMillis(2900));
        for (int i = 0; i < 200; i++) {
            cluster.runFor(ofMillis(2));
            producer.offer(TEXT);
        }
        timeToDrain(producer);

        assertThat(producer.refusals()).containsOnly(Outcome.UNAVAILABLE);
        assertStoredOnceInOrder(700);
    }

    @Test
    void whatWaitedWhenItsClientHungUpIsNotAppended() {
        slowDisks(ofMillis(100));
        var producer = backlog(partition, 500, DEFAULT_TIMEOUT);
        cluster.runFor(ofSeconds(1));
        int before = producer.acknowledged();

        producer.hangUp();
        cluster.runUntil(() -> !producer.refusals().isEmpty(), ofMillis(300));
        timeToDrain(producer);

        assertThat(producer.refusals().size()).isGreaterThan(400 - before);
        assertStoredOnceInOrder(500);
    }

    @Test
    void aFlushOfSeveralSecondsLeavesNoWriteInDoubt() {
        slowDisks(ofSeconds(4));

        var producer = backlog(partition, 20, DEFAULT_TIMEOUT);

        assertThat(timeToDrain(producer)).isGreaterThan(ofSeconds(3));
        assertThat(producer.refusals()).isEmpty();
        assertStoredOnceInOrder(20);
    }

    /** Its disk is as good as theirs, but it has more to flush at once, so it alone holds up each commit for seconds. */
    @Test
    void aLeaderThatTrailsItsOverloadedFollowersKeepsItsJournal() {
        slowDisks(ofMillis(1500));
        partition.leader().slowDisk(ofSeconds(4));
        int epoch = partition.row().epoch();
        var producer = backlog(partition, 40, ofSeconds(60));

        timeToDrain(producer);

        assertThat(partition.row().epoch()).isEqualTo(epoch);
        assertThat(producer.refusals()).isEmpty();
        assertStoredOnceInOrder(40);
    }

    @Test
    void aFlushOfSeveralSecondsOnTheLeaderAloneRepeatsNoMessage() {
        cluster.runUntil(partition::isServed, ofSeconds(10));
        partition.leader().slowDisk(ofSeconds(4));

        timeToDrain(backlog(partition, 20, DEFAULT_TIMEOUT));

        assertStoredOnceInOrder(20);
    }

    @Test
    void aLeaderThatResignsAcknowledgesWhatItsSlowSuccessorCommits() {
        cluster.runUntil(partition::isServed, ofSeconds(10));
        var first = partition.leader();
        first.slowDisk(ofSeconds(20)); // So few that the window takes them all.
        var producer = backlog(partition, 3, DEFAULT_TIMEOUT);
        cluster.runFor(ofMillis(500));
        // A flush takes at least half of this.
        partition.followers().forEach(node -> node.slowDisk(ofSeconds(7)));

        assertThat(timeToDrain(producer)).isBetween(ofSeconds(4), ofSeconds(15));
        assertThat(partition.leader()).isNotEqualTo(first);
        assertThat(producer.refusals()).isEmpty();
        assertStoredOnceInOrder(3);
    }

    @Test
    void aBacklogBehindALeaderThatResignsIsStoredOnceInOrder() {
        cluster.runUntil(partition::isServed, ofSeconds(10));
        partition.leader().slowDisk(ofSeconds(4));

        var producer = backlog(partition, 1000, DEFAULT_TIMEOUT);
        timeToDrain(producer);

        assertThat(producer.refusals()).containsOnly(Outcome.NOT_LEADER);
        assertStoredOnceInOrder(1000);
    }

    @Test
    void aResignedLeaderWhoseSuccessorFallsSilentRefusesItsWritesSoon() {
        cluster.runUntil(partition::isServed, ofSeconds(10));
        var first = partition.leader();
        var others = partition.followers();
        first.slowDisk(ofSeconds(20));
        var producer = backlog(partition, 1, DEFAULT_TIMEOUT);
        cluster.runFor(ofMillis(500));
        others.forEach(node -> node.slowDisk(ofSeconds(4)));
        cluster.runUntil(() -> !partition.leader().equals(first), ofSeconds(10));
        cluster.runFor(ofMillis(200));
        assertThat(producer.refusals()).isEmpty();

        others.forEach(node -> node.pause());

        cluster.runUntil(() -> !producer.refusals().isEmpty(), ofSeconds(3));
        assertThat(producer.refusals()).containsExactly(Outcome.NOT_LEADER);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void disksThatAreAllSlowByTurnsRepeatNoMessage(long seed) {
        var random = new Random(seed);
        cluster.runUntil(partition::isServed, ofSeconds(10));
        var producer = backlog(partition, 0, ofSeconds(120));

        for (int burst = 0; burst < 60; burst++) {
            cluster.nodes().forEach(node -> node.slowDisk(ofMillis(random.nextInt(3000))));
            IntStream.range(0, 3).forEach(_ -> producer.offer(TEXT));
            cluster.runFor(ofMillis(random.nextInt(2000)));
        }
        slowDisks(Duration.ZERO);
        timeToDrain(producer);

        assertStoredOnceInOrder(180);
    }

    @Test
    void backlogsMeetNoRefusalWhileTheirPartitionsMoveForBalance() {
        cluster = SimulatedCluster.withNodes(4).pool(2, 2).start();
        var partitions = cluster.createTopic("hot.events", 4, Map.of());
        cluster.healAndSettle();
        cluster.nodes().forEach(node -> node.slowDisk(ofMillis(200)));
        var producers = partitions.stream()
                .map(one -> backlog(one, 100, DEFAULT_TIMEOUT))
                .toList();

        for (JournalRow target : cluster.topology().journals()) {
            cluster.requestMoves(partitions.stream()
                    .map(one -> Move.of(one.route(), target.id()).forBalance())
                    .toList());
            producers.forEach(producer -> producer.offer(TEXT));
            cluster.runFor(ofMillis(700));
        }
        producers.forEach(this::timeToDrain);

        assertThat(partitions).allMatch(one -> one.route().piece() > 1);
        assertThat(producers).allMatch(producer -> producer.refusals().isEmpty());
        for (int index = 0; index < partitions.size(); index++) {
            partition = partitions.get(index);
            assertStoredOnceInOrder(producers.get(index).acknowledged());
        }
    }

    /** Otherwise its retry would be stored after them, and the partition would end with an older message. */
    @Test
    void anAppendedWriteThatTimesOutTakesItsConnectionsLaterOnesWithIt() {
        slowDisks(ofSeconds(4));
        var producer = backlog(partition, 1, ofSeconds(3));
        cluster.runFor(ofMillis(2000));
        producer.offer(TEXT);

        cluster.runUntil(() -> !producer.refusals().isEmpty(), ofSeconds(2));

        cluster.runFor(ofMillis(50));
        assertThat(producer.refusals()).containsExactly(Outcome.TIMED_OUT, Outcome.TIMED_OUT);
    }

    @Test
    void aLeaderWhoseFollowersDoNotAnswerRefusesEvenPatientWritesSoon() {
        var producer = backlog(partition, 1, DEFAULT_TIMEOUT);
        timeToDrain(producer);
        partition.followers().forEach(node -> node.pause());

        producer.offer(TEXT);

        cluster.runUntil(() -> !producer.refusals().isEmpty(), ofSeconds(3));
        assertThat(producer.acknowledged()).isEqualTo(1);
    }

    @Test
    void aTenantsJournalsOnOneNodeTakeTurnsAtItsWindow() {
        // With a cache of this size, the disk is never backlogged.
        cluster = SimulatedCluster.withNodes(3)
                .pool(2, 0)
                .stores(node -> new StoreConfig(
                        node, 8 << 20, 16 << 20, 8 << 20, 1 << 20, 1_800_000, 3_600_000, Long.MAX_VALUE))
                .start();
        partition = cluster.createPartition("hot.events");

        assertTakesTurnsWith("hot.more");
    }

    @Test
    void journalsOnOneNodeTakeTurnsAtABackloggedDisk() {
        assertTakesTurnsWith("other.events");
    }

    @Test
    void aTenantsProducerWithAShortTimeoutIsNotKeptBehindAnothersBacklog() {
        slowDisks(ofMillis(100));
        var flood = backlog(partition, 1000, DEFAULT_TIMEOUT);

        var single = backlog(partition, 1, ofSeconds(3));

        assertThat(timeToDrain(single)).isLessThan(ofSeconds(1));
        assertThat(flood.unacknowledged()).isGreaterThan(500);
    }

    private void assertTakesTurnsWith(String topic) {
        var sibling = cluster.createTopic(topic, 1, Map.of()).getFirst();
        sibling.moveTo(otherJournalOfTheSameLeader());
        slowDisks(ofMillis(100));

        var first = backlog(partition, 1000, DEFAULT_TIMEOUT);
        cluster.runFor(ofMillis(50));
        var second = backlog(sibling, 1000, DEFAULT_TIMEOUT);
        cluster.runFor(ofSeconds(5));

        assertThat(second.acknowledged()).isPositive().isGreaterThan(first.acknowledged() / 2);
        assertThat(List.of(first, second))
                .allMatch(producer -> producer.refusals().isEmpty());
    }

    @Test
    void aSlowMoveWithinOneNodeRefusesNothing() {
        slowDisks(ofSeconds(3));
        var producer = backlog(partition, 5, DEFAULT_TIMEOUT);

        partition.routeTo(otherJournalOfTheSameLeader());
        cluster.runFor(ofMillis(50));
        producer.offer(TEXT);

        assertThat(timeToDrain(producer)).isGreaterThan(ofSeconds(3));
        assertThat(producer.refusals()).isEmpty();
        assertStoredOnceInOrder(6);
    }

    @Test
    void aQuietTenantStaysFastBesideABacklogThatWaits() {
        var quiet = cluster.createTopic("quiet.events", 1, Map.of()).getFirst();
        quiet.moveTo(partition.journal());
        var producer = backlog(partition, 3000, DEFAULT_TIMEOUT);
        cluster.runFor(ofMillis(100));

        var single = quiet.produce("hello");

        single.awaitAcknowledged();
        assertThat(single.latency()).isLessThan(ofMillis(20));
        assertThat(producer.unacknowledged()).isGreaterThan(1000);
    }

    private int otherJournalOfTheSameLeader() {
        return cluster.topology().journals().stream()
                .filter(row -> row.leader() == partition.row().leader() && row.id() != partition.journal())
                .mapToInt(JournalRow::id)
                .findFirst()
                .orElseThrow();
    }

    private void slowDisks(Duration delay) {
        cluster.runUntil(partition::isServed, ofSeconds(10));
        cluster.nodes().forEach(node -> node.slowDisk(delay));
    }

    private static PlainProducer backlog(SimulatedPartition to, int messages, Duration timeout) {
        var producer = new PlainProducer(to, timeout);
        IntStream.range(0, messages).forEach(_ -> producer.offer(TEXT));
        return producer;
    }

    private Duration timeToDrain(PlainProducer producer) {
        Duration began = cluster.elapsed();
        cluster.runUntil(() -> producer.unacknowledged() == 0, ofSeconds(60));
        return cluster.elapsed().minus(began);
    }

    private void assertStoredOnceInOrder(int messages) {
        slowDisks(Duration.ZERO);
        assertThat(partition.consumeAll().stream().map(text -> Integer.parseInt(text.split(" ")[0])))
                .containsExactlyElementsOf(IntStream.range(0, messages).boxed().toList());
    }
}

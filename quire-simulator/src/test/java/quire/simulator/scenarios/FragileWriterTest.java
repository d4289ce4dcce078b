package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.JournalKind.HOT;
import static quire.model.metadata.JournalKind.QUIET;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.moves.TopicPins;
import quire.feature.moves.protocol.MoveMessage;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.simulator.Attempt;
import quire.simulator.PlainProducer;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

/** Balancing never changes the node of a writer that wouldn't survive that. */
class FragileWriterTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(4).pool(2, 2).start();
    private final List<SimulatedPartition> partitions = cluster.createTopic("acme.orders", 3, Map.of());
    private final SimulatedPartition first = partitions.getFirst();
    private final SimulatedPartition last = partitions.getLast();

    @Test
    void plainProducersMeetNoRefusalWhileTheirPartitionsHeatUpAndCoolDown() {
        cluster.healAndSettle();
        var leader = first.leader();
        var producers = partitions.stream()
                .map(one -> new PlainProducer(one, ofSeconds(30)))
                .toList();

        write(producers, 400, 8);
        assertThat(partitions).allMatch(one -> one.row().kind() == HOT && one.leader() == leader);
        write(producers, 160, 500);

        assertThat(partitions).allMatch(one -> one.row().kind() == QUIET && one.leader() == leader);
        assertThat(producers).allMatch(producer -> producer.refusals().isEmpty() && producer.acknowledged() == 560);
    }

    @Test
    void oneWriteMarksTheWholeTopicForGood() {
        first.produce("plain").awaitAcknowledged();
        cluster.runFor(ofMillis(300));
        last.produce(Attempt.Content.idempotent("later", 0, 0)).awaitAcknowledged();
        last.moveTo(elsewhere(last));
        cluster.nodes().forEach(node -> node.restart());
        cluster.healAndSettle();

        assertThat(last.topic().writers()).isEqualTo(TopicWriters.FRAGILE);
        assertThat(isMovedForBalance(last)).isFalse();
    }

    @Test
    void theMarkOutlastsLostMetadata() {
        first.produce(Attempt.Content.idempotent("order", 0, 0)).awaitAcknowledged();
        cluster.runFor(ofSeconds(2));
        Runnable rollBack = cluster.backUpControllers();
        first.produce("plain").awaitAcknowledged();
        cluster.runFor(ofSeconds(10));

        // Only their saved catalogs must know, since a node that ran on would report the writer again.
        cluster.nodes().forEach(node -> node.kill());
        rollBack.run();
        cluster.heal();
        cluster.runFor(ofSeconds(10));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(5));
        cluster.healAndSettle();

        assertThat(first.topic().writers()).isEqualTo(TopicWriters.FRAGILE);
    }

    @Test
    void idempotentKafkajsIsFragileToo() {
        first.produceUnableToGoBack(Attempt.Content.idempotent("order", 0, 0)).awaitAcknowledged();
        cluster.runFor(ofMillis(300));

        assertThat(isMovedForBalance(last)).isFalse();
    }

    @Test
    void otherIdempotentProducersPartitionsChangeNodes() {
        first.produce(Attempt.Content.idempotent("order", 0, 0)).awaitAcknowledged();
        cluster.runFor(ofSeconds(2));

        assertThat(first.topic().writers()).isEqualTo(TopicWriters.IDEMPOTENT);
        assertThat(isMovedForBalance(first)).isTrue();
    }

    @Test
    void aLeaderVetoesAMoveForAWriterThatItHasYetToReport() {
        cluster.healAndSettle();
        first.produce("plain");

        assertThat(isMovedForBalance(last)).isFalse();
    }

    @Test
    void messagesWhoseWriterWasNeverReportedCountAsFragile() {
        cluster.healAndSettle();
        var leader = first.leader();
        first.produce(Attempt.Content.idempotent("perhaps from kafkajs", 0, 0)).awaitAcknowledged();
        leader.restart();
        cluster.healAndSettle();
        assertThat(first.topic().writers()).isEqualTo(TopicWriters.NONE);

        assertThat(isMovedForBalance(first)).isFalse();
        assertThat(first.topic().writers()).isEqualTo(TopicWriters.FRAGILE);
    }

    @Test
    void followersReportAPlainWriterWhoseLeaderDiedBeforeItCould() {
        first.produce(Attempt.Content.idempotent("order", 0, 0)).awaitAcknowledged();
        cluster.runFor(ofSeconds(2));
        var leader = first.leader();
        cluster.network().hold(sent -> sent.from() == leader.id() && sent.message() instanceof MoveMessage.WritersSeen);

        first.produce("plain").awaitAcknowledged();
        leader.kill();
        cluster.healAndSettle();

        assertThat(isMovedForBalance(first)).isFalse();
        assertThat(first.topic().writers()).isEqualTo(TopicWriters.FRAGILE);
    }

    /** Whichever of the two wins, a client that is answered once the pin is done never meets a change. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 12, 20, 50})
    void aPinThatRacesAMoveIsDoneOnlyWhenTheLeaderIsFinal(int millisAfterMove) {
        first.produce(Attempt.Content.idempotent("order", 0, 0)).awaitAcknowledged();
        cluster.healAndSettle();
        cluster.runFor(ofSeconds(2));
        var asked = first.followers().getFirst().broker();
        int target = elsewhere(first);
        cluster.requestMoves(List.of(Move.of(first.route(), target).forBalance()));
        cluster.runFor(ofMillis(millisAfterMove));

        var told = asked.service(TopicPins.class)
                .pin(first.topic())
                .thenApply(
                        _ -> asked.cluster().catalog().routeOf(first.topic(), 0).journal());
        cluster.runFor(ofMillis(90));

        assertThat(told).isDone();
        assertThat(isMovedForBalance(first)).isFalse();
        assertThat(told).isCompletedWithValue(first.journal());
    }

    @Test
    void aPinThatNoControllerHearsHoldsNobodyUpAndIsAskedForAgain() {
        cluster.healAndSettle();
        cluster.network().hold(sent -> sent.message() instanceof MoveMessage.WritersSeen);
        var done = first.leader().broker().service(TopicPins.class).pin(first.topic());
        cluster.runFor(ofSeconds(1));
        assertThat(done).isNotDone();
        cluster.runFor(ofMillis(1200));
        assertThat(done).isDone();

        cluster.healAndSettle();
        cluster.runFor(ofSeconds(2));

        assertThat(first.topic().writers()).isEqualTo(TopicWriters.FRAGILE);
    }

    @Test
    void aTopicMayOptIn() {
        first.fill(1);
        cluster.runFor(ofMillis(300));

        cluster.administer(
                new AdminCommand.ConfigureTopic(first.topic().number(), Map.of(Topic.LEADER_MOVES, "true"), List.of()));

        assertThat(isMovedForBalance(first)).isTrue();
    }

    @Test
    void anOperatorMayMoveItAnywhere() {
        first.fill(1);
        cluster.healAndSettle();
        int target = elsewhere(first);

        cluster.administer(new AdminCommand.MovePartitions(target, List.of(Move.of(first.route(), target))));
        cluster.runFor(ofSeconds(1));

        assertThat(first.journal()).isEqualTo(target);
    }

    @Test
    void replacingAFollowerRefusesNoWrite() {
        cluster.healAndSettle();
        var producer = new PlainProducer(first, ofSeconds(30));
        var follower = first.followers().getFirst();
        cluster.nodes().forEach(node -> node.slowDisk(ofMillis(25)));

        follower.setDuty(NodeInfo.Duty.DECOMMISSION);
        while (first.replicas().contains(follower) && cluster.elapsed().toSeconds() < 60) {
            write(List.of(producer), 10, 20);
        }
        cluster.runUntil(() -> producer.unacknowledged() == 0, ofSeconds(5));

        assertThat(first.replicas()).doesNotContain(follower);
        assertThat(producer.refusals()).isEmpty();
        assertThat(first.consumeAll()).hasSize(producer.acknowledged());
    }

    private void write(List<PlainProducer> producers, int count, int gapMillis) {
        IntStream.range(0, count).forEach(_ -> {
            producers.forEach(producer -> producer.offer("x".repeat(200)));
            cluster.runFor(ofMillis(gapMillis));
        });
    }

    private boolean isMovedForBalance(SimulatedPartition partition) {
        int target = elsewhere(partition);
        cluster.requestMoves(List.of(Move.of(partition.route(), target).forBalance()));
        cluster.runFor(ofSeconds(1));
        return partition.journal() == target;
    }

    private int elsewhere(SimulatedPartition partition) {
        return cluster.topology().journals().stream()
                .filter(row ->
                        row.kind() == QUIET && row.leader() != partition.row().leader())
                .mapToInt(JournalRow::id)
                .findFirst()
                .orElseThrow();
    }
}

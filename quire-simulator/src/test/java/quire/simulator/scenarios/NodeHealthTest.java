package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.NodeCondition.BROKEN_LINKS;
import static quire.model.metadata.NodeCondition.EXPIRED_CERTIFICATE;
import static quire.model.metadata.NodeCondition.HEALTHY;
import static quire.model.metadata.NodeCondition.SLOW_ANSWERS;
import static quire.model.metadata.NodeCondition.SLOW_WRITES;
import static quire.model.metadata.NodeCondition.STUCK_THREAD;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.Message;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.NodeCondition;
import quire.protocol.ReplicationMessage;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

class NodeHealthTest {
    private final SimulatedCluster cluster =
            SimulatedCluster.withNodes(5).pool(2, 1).start();
    private final List<SimulatedPartition> partitions = IntStream.range(0, 10)
            .mapToObj(tenant -> cluster.createPartition("tenant" + tenant + ".events"))
            .toList();
    private final SimulatedNode last = cluster.node(4);

    NodeHealthTest() {
        cluster.runFor(ofSeconds(5));
        assertThat(cluster.nodes()).allMatch(node -> node.journalsLed() > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 600})
    void aControllerThatRunsOnlyInSlicesDemotesItselfAndGivesWay(int pauseMillis) {
        SimulatedNode slow = cluster.activeController();
        Skew.quiet(cluster, partitions);

        for (Duration end = cluster.elapsed().plusSeconds(8); cluster.elapsed().compareTo(end) < 0; ) {
            slow.pause();
            cluster.runFor(ofMillis(pauseMillis));
            slow.resume();
            cluster.runFor(ofMillis(50));
        }

        assertThat(slow.condition()).isIn(SLOW_ANSWERS, SLOW_WRITES);
        assertThat(slow.journalsLed()).isZero();
        assertThat(cluster.activeController()).isNotSameAs(slow);
    }

    @Test
    void noCommitWaitsForASlowDiskAfterFiveSeconds() {
        Skew.quiet(cluster, partitions);

        last.slowDisk(ofMillis(80));
        cluster.runFor(ofSeconds(5));

        for (int second = 0; second < 20; second++) {
            assertThat(last.condition()).isEqualTo(SLOW_WRITES);
            assertThat(partitions)
                    .allMatch(partition -> partition.produce("paid").latency().toMillis() < 10);
            cluster.runFor(ofSeconds(1));
        }
        assertThat(last.broker().status().notReady()).contains("demoted, since it is slow to store writes");

        // Its journals are never short of a copy: it is still sent their entries, and counts again once it is needed.
        cluster.node(3).kill();
        cluster.runUntil(
                () -> partitions.stream()
                        .allMatch(each ->
                                each.inSync().size() >= 2 && !each.inSync().contains(cluster.node(3))),
                ofSeconds(2));
        partitions.forEach(partition -> partition.produce("shipped").awaitAcknowledged());

        cluster.node(3).start();
        last.slowDisk(Duration.ZERO);
        cluster.runUntil(
                () -> partitions.stream().allMatch(each -> each.inSync().size() == 3), ofSeconds(10));
    }

    @ParameterizedTest
    @EnumSource(names = {"STUCK_THREAD", "NO_FRONT_DOOR", "EXPIRED_CERTIFICATE"})
    void aNodeThatClientsCannotUseLeadsNothingButStaysInSyncAndGetsItsJournalsBack(NodeCondition fault) {
        long led = last.journalsLed();

        last.reportFaults(fault);
        cluster.runUntil(() -> last.journalsLed() == 0, ofSeconds(5));
        cluster.deposeController();
        cluster.runFor(ofSeconds(30));

        assertThat(last.condition()).isEqualTo(fault);
        assertThat(last.journalsLed()).isZero();
        assertThat(cluster.topology().isCatchingUp(last.id())).isFalse();

        last.reportFaults();
        cluster.runUntil(() -> last.journalsLed() == led, ofSeconds(10));
    }

    @Test
    void certificatesThatExpireTogetherChangeNoLeader() {
        List<Integer> epochs = epochs();

        for (SimulatedNode node : cluster.nodes()) {
            node.reportFaults(EXPIRED_CERTIFICATE);
            cluster.runFor(ofMillis(500));
        }
        cluster.runFor(ofSeconds(20));

        assertThat(epochs()).isEqualTo(epochs);
    }

    @Test
    void aRequestThatFreezesOneNodeAfterAnotherDemotesOnlyAThird() {
        for (SimulatedNode node : cluster.nodes().reversed()) {
            node.reportFaults(STUCK_THREAD);
            cluster.runFor(ofSeconds(10));
            assertThat(cluster.nodes())
                    .filteredOn(each -> each.condition() != HEALTHY)
                    .containsExactly(last);
        }
    }

    @Test
    void aNodeThatGetsNothingThroughTakesThePlaceOfOneThatIsOnlySlow() {
        Skew.quiet(cluster, partitions);
        last.slowDisk(ofMillis(80));
        cluster.runUntil(() -> last.condition() == SLOW_WRITES, ofSeconds(5));

        cluster.network().loseLargeMessages(cluster.node(3), true);

        cluster.runUntil(() -> cluster.node(3).condition() == BROKEN_LINKS, ofSeconds(4));
        assertThat(last.condition()).isEqualTo(HEALTHY);
    }

    @Test
    void twoDisksAmongFiveThatHangTogetherAreBothDemoted() {
        Skew.quiet(cluster, partitions);
        List<SimulatedNode> hung = List.of(cluster.node(3), last);

        hung.forEach(node -> node.slowDisk(ofSeconds(60)));
        cluster.runFor(ofSeconds(3));

        assertThat(hung).allMatch(node -> node.condition() == NodeCondition.STALLED_DISK && node.journalsLed() == 0);
    }

    @Test
    void aVerySlowDiskLosesEvenAHotJournalThatHasFragileWriters() {
        SimulatedPartition pinned = pinAHotJournalOfTheLastNode();
        Skew.quiet(cluster, partitions);

        last.slowDisk(ofMillis(830));
        cluster.runFor(ofSeconds(6));

        assertThat(pinned.row().kind()).isEqualTo(JournalKind.HOT);
        assertThat(pinned.leader()).isNotEqualTo(last);
    }

    @Test
    void noPartitionMovesIntoTheHotJournalThatASlowNodeHasKept() {
        SimulatedPartition pinned = pinAHotJournalOfTheLastNode();
        Skew.quiet(cluster, partitions);
        last.slowDisk(ofMillis(80));
        cluster.runUntil(() -> last.condition() == SLOW_WRITES, ofSeconds(5));

        var move = Move.of(partitions.getLast().route(), pinned.journal());
        var result = cluster.administer(new AdminCommand.MovePartitions(pinned.journal(), List.of(move)));

        assertThat(pinned.leader()).isEqualTo(last);
        assertThat(result.message()).contains("is led by node 4, which is slow to store writes");
    }

    @Test
    void aNodeThatStaysSlowWithoutItsOtherJournalsLosesTheHotOneToo() {
        SimulatedPartition pinned = pinAHotJournalOfTheLastNode();
        Skew.quiet(cluster, partitions.subList(1, 10));
        last.slowDisk(ofMillis(80));

        cluster.runFor(ofSeconds(40));

        assertThat(last.journalsLed()).isZero();
        assertThat(pinned.produce("paid").latency()).isLessThan(ofMillis(10));
    }

    @Test
    @ExpectedToFail(
            value = "A change of leader could reorder its fragile writers",
            withExceptions = AssertionError.class)
    void aNodeThatStaysSlowLosesItsHotJournalThoughItsDiskIsFast() {
        SimulatedPartition pinned = pinAHotJournalOfTheLastNode();
        Skew.quiet(cluster, partitions.subList(1, 10));

        for (int step = 0; step < 200; step++) {
            var late = cluster.network()
                    .hold(sent -> sent.to() == last.id() && sent.message() instanceof ReplicationMessage.Append);
            cluster.runFor(ofMillis(200));
            late.deliver();
        }

        if (last.condition() != SLOW_WRITES) {
            throw new IllegalStateException("The node is " + last.condition());
        }
        assertThat(pinned.leader()).isNotEqualTo(last);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 4, 5, 6})
    void disksThatAllSlowDownAlikeDemoteNobodyThoughMostAreIdle(long seed) {
        var seven = SimulatedCluster.withNodes(7).pool(2, 1).seed(seed).start();
        SimulatedPartition orders = seven.createPartition("shop.orders");
        orders.fill(1);
        seven.runFor(ofSeconds(15));

        seven.nodes().forEach(node -> node.slowDisk(ofSeconds(2)));

        for (int write = 0; write < 60; write++) {
            orders.produce("paid");
            seven.runFor(ofMillis(200));
            assertThat(seven.nodes()).allMatch(node -> node.condition() == HEALTHY);
        }
    }

    private SimulatedPartition pinAHotJournalOfTheLastNode() {
        SimulatedPartition pinned = partitions.getFirst();
        pinned.fill(1);
        pinned.moveTo(cluster.topology().journals().stream()
                .filter(row -> row.kind() == JournalKind.HOT && row.leader() == last.id())
                .findFirst()
                .orElseThrow()
                .id());
        return pinned;
    }

    @Test
    void eachRelapseDoublesTheTimeForWhichANodeMustDoWell() {
        List<Long> stays = new ArrayList<>();
        for (int spell = 0; spell < 3; spell++) {
            last.reportFaults(STUCK_THREAD);
            cluster.runUntil(() -> last.condition() != HEALTHY, ofSeconds(5));
            Duration mended = cluster.elapsed();
            last.reportFaults();
            cluster.runUntil(() -> last.condition() == HEALTHY, ofSeconds(30));
            stays.add(cluster.elapsed().minus(mended).plusMillis(500).toSeconds());
        }

        assertThat(stays).containsExactly(5L, 10L, 20L);
    }

    @Test
    void aLongPauseNowAndThenDemotesNobody() {
        Skew.quiet(cluster, partitions);
        List<Integer> epochs = epochs();

        for (int pause = 0; pause < 10; pause++) {
            last.pause();
            cluster.runFor(ofMillis(1100));
            last.resume();
            cluster.runFor(ofSeconds(5));
        }

        assertThat(epochs()).isEqualTo(epochs);
    }

    @Test
    void aRestartedNodeIsGivenTimeToMakeItsConnections() {
        Skew.quiet(cluster, partitions);
        var dialling = cluster.network()
                .hold(sent -> sent.from() == last.id() && sent.message().lane() == Message.Lane.DATA);

        last.restart();
        cluster.runFor(ofMillis(3500));
        dialling.deliver();

        assertThat(last.condition()).isEqualTo(HEALTHY);
    }

    @Test
    void oneCutLinkDemotesNeitherOfItsEnds() {
        Skew.quiet(cluster, partitions);

        cluster.network().cut(cluster.node(3), last);

        for (int second = 0; second < 20; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(cluster.nodes()).allMatch(node -> node.condition() == HEALTHY);
        }
    }

    private List<Integer> epochs() {
        return cluster.topology().journals().stream().map(JournalRow::epoch).toList();
    }
}

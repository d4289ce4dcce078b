package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.controller.BalancingTest.settled;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;

@Execution(ExecutionMode.CONCURRENT)
class SlowNodeTest {
    @Test
    void stragglersShedTheirLoadWhileTheRestKeepTheirsAndTheNextControllerRemembers() {
        ModelCluster cluster = assertOnlyStragglersShedLoad(0);

        cluster.forgetMoves();
        cluster.replaceController();
        cluster.run(500);
        assertThat(cluster.handovers).isEmpty();
        assertThat(cluster.moves()).as("trials on five nodes").hasSizeLessThan(5);
        assertThat(cluster.traffic.speeds.keySet()).allMatch(cluster::isRelieved);
    }

    /** No rise of load excuses these, so they are demoted first. */
    @Test
    void stragglersUnderSteadyLoadShedItTooAndTheNextControllerChangesNoLeader() {
        ModelCluster cluster = assertOnlyStragglersShedLoad(30);

        cluster.forgetMoves();
        cluster.replaceController();
        cluster.run(100);
        assertThat(cluster.handovers).isEmpty();
        assertThat(cluster.moves()).as("trials on five nodes").hasSizeLessThan(5);
        assertThat(cluster.traffic.speeds.keySet()).allMatch(cluster::isRelieved);
    }

    private static ModelCluster assertOnlyStragglersShedLoad(int steadySeconds) {
        ModelCluster cluster = settled(0.5);
        ModelTraffic traffic = cluster.traffic;
        traffic.utilisation = 0.55;
        cluster.run(steadySeconds);
        traffic.speeds.putAll(Map.of(1, 0.2, 7, 0.5, 13, 0.5, 19, 0.5, 25, 0.5));

        cluster.run(30);
        assertThat(traffic.led(1)).isLessThan(0.6);
        assertThat(cluster.moves()).allMatch(route -> traffic.rates.containsKey(route.partitionId()));

        cluster.run(150);
        assertThat(IntStream.range(0, 30)).allMatch(node -> traffic.busy(node) < 0.85);
        assertThat(traffic.held(1)).isLessThan(0.6);
        assertThat(IntStream.range(0, 30).filter(node -> !traffic.speeds.containsKey(node)))
                .noneMatch(cluster::isRelieved)
                .allMatch(node -> traffic.led(node) > 0.7)
                .allMatch(node -> traffic.held(node) > (sharesMostJournals(cluster, node, 1) ? 0.6 : 0.7));
        return cluster;
    }

    /** Those close with the other node. For the rest to make up for them, their other replicas would be overloaded. */
    private static boolean sharesMostJournals(ModelCluster cluster, int node, int other) {
        List<JournalRow> held = cluster.journals(JournalKind.HOT).stream()
                .filter(row -> row.replicas().contains(node))
                .toList();
        return 2 * held.stream().filter(row -> row.replicas().contains(other)).count() > held.size();
    }

    @Test
    void aNodeThatIsSlowEvenWithNoLoadHoldsUpNoCommitAndGetsItsShareBackOnceItRecovers() {
        ModelCluster cluster = new ModelCluster(12, 1200, 1);
        cluster.traffic.heat(BalancingTest.hotSet(cluster, 0, 1200), 0.3, 3e8);
        cluster.run(20);

        cluster.traffic.speeds.put(1, 0.02);
        cluster.run(40);
        assertThat(cluster.journalsLedBy(1)).isZero();
        cluster.run(140);
        assertThat(cluster.journals()).allMatch(row -> row.memberOn(1) == null);
        assertThat(cluster.traffic.held(1)).isZero();

        cluster.traffic.speeds.clear();
        cluster.run(100);
        assertThat(cluster.journals()).allMatch(row -> row.inSync().size() == JournalRow.COPIES);
        cluster.run(1800);
        assertThat(cluster.traffic.led(1)).isGreaterThan(0.7);
        assertThat(cluster.mostPartitionsLed()).isLessThan(1.15);
    }

    @Test
    void aStragglerThatRecoversGetsItsShareBack() {
        ModelCluster cluster = settled(0.5);
        cluster.traffic.utilisation = 0.55;
        cluster.traffic.speeds.put(1, 0.5);
        cluster.run(120);
        assertThat(cluster.isRelieved(1)).isTrue();
        assertThat(cluster.traffic.busy(1)).isLessThan(0.85);

        cluster.traffic.speeds.clear();
        cluster.run(30);

        assertThat(cluster.isRelieved(1)).isFalse();
        assertThat(cluster.traffic.led(1)).isGreaterThan(0.7);
    }

    @Test
    void aNodeTooLoadedToKeepUpGivesAwayWhatItHasFallenBehindOn() {
        ModelCluster cluster = settled(0.5);
        cluster.traffic.speeds.put(4, 1.0);
        cluster.traffic.heldAtMost = 0.9;

        cluster.run(100);

        assertThat(cluster.traffic.held(4)).isLessThan(0.9);
        assertThat(cluster.state.topology().isCatchingUp(4)).isFalse();
    }

    @Test
    void aLargePartitionWhoseLeaderCommitsLateGetsThatNodeToItself() {
        ModelCluster cluster = settled(0.5);
        long hottest = cluster.traffic.hottest();
        int leader = cluster.journalOf(hottest).leader();
        assertThat(cluster.traffic.led(leader)).isGreaterThan(1.05 * cluster.traffic.hottestShare());

        cluster.traffic.crowded.add(leader);
        cluster.run(40);

        assertThat(cluster.traffic.rates.keySet())
                .filteredOn(partition -> cluster.journalOf(partition).leader() == leader)
                .containsExactly(hottest);
        cluster.forgetMoves();
        cluster.run(500);
        assertThat(cluster.handovers).isEmpty();
        assertThat(cluster.moves())
                .filteredOn(route -> cluster.journals().get(route.journal()).leader() == leader)
                .as("trials")
                .hasSizeLessThan(10);
        assertThat(cluster.journalOf(hottest).leader()).isEqualTo(leader);
    }

    @Test
    void aLeaderThatCommitsLateShedsHotLoadAndKeepsItsJournals() {
        ModelCluster cluster = settled(0.3);
        int leader = cluster.journalOf(cluster.traffic.hottest()).leader();

        cluster.traffic.crowded.add(leader);
        cluster.run(40);

        assertThat(cluster.traffic.led(leader)).isLessThan(0.7);
        assertThat(cluster.handovers).isEmpty();
    }

    @Test
    void theHottestPartitionSoonLosesAFollowerThatStaysLate() {
        ModelCluster cluster = settled(0.5);
        long hottest = cluster.traffic.hottest();
        int follower = cluster.journalOf(hottest).replicas().getLast();

        cluster.traffic.utilisation = 0.55;
        cluster.traffic.speeds.put(follower, 0.1);
        cluster.run(50);

        assertThat(cluster.journalOf(hottest).replicas()).doesNotContain(follower);
    }

    @Test
    void theOnlyHotPartitionSoonLosesAFollowerThatStaysLate() {
        ModelCluster cluster = new ModelCluster(6, 600, 1);
        long hot = cluster.partitionsOf(0).getFirst();
        cluster.traffic.heat(List.of(hot), 0, 1e7);
        cluster.traffic.utilisation = 0.05;
        cluster.run(20);
        int follower = cluster.journalOf(hot).replicas().getLast();

        cluster.traffic.speeds.put(follower, 0.03);
        cluster.run(30);

        assertThat(cluster.journalOf(hot).replicas()).doesNotContain(follower);
    }

    @Test
    void aClusterThatIsSaturatedThroughoutMovesNothing() {
        ModelCluster cluster = settled(0.5);
        List<JournalRow> journals = cluster.journals();

        cluster.traffic.utilisation = 2;
        cluster.run(600);

        assertThat(cluster.journals()).isEqualTo(journals);
        assertThat(cluster.moves()).isEmpty();
    }

    @Test
    void aPartitionTooHeavyForAnyNodeIsNotPassedRoundAndMovesNoJournal() {
        ModelCluster cluster = settled(1);
        long hottest = cluster.traffic.hottest();

        cluster.traffic.utilisation = 0.5;
        cluster.run(1200);

        assertThat(cluster.moves())
                .filteredOn(route -> route.partitionId() == hottest)
                .hasSizeLessThanOrEqualTo(1);
        assertThat(cluster.handovers).isEmpty();
    }

    @Test
    void oneTenantThatSaturatesItsNodesMovesNoBystander() {
        ModelCluster cluster = new ModelCluster(6, 600, 1);
        List<Integer> leaders = cluster.leaders();
        long hot = cluster.partitionsOf(0).getFirst();

        cluster.traffic.utilisation = 1.5;
        cluster.traffic.heat(List.of(hot), 0, 1e8);
        cluster.run(1500);

        assertThat(cluster.journals()).map(JournalRow::leader).isEqualTo(leaders);
        assertThat(cluster.handovers).isEmpty();
        assertThat(cluster.moves()).hasSizeLessThanOrEqualTo(2).allMatch(route -> route.partitionId() == hot);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 6, 12})
    void aTenantThatFillsOneNodesLinkWithAFairShareOfItsWritesMovesNoBystander(int nodes) {
        ModelCluster cluster = new ModelCluster(nodes, 600, 1);
        List<Long> hot = BalancingTest.hotSet(cluster, 0, 600);
        cluster.traffic.heat(hot, 0, 3e8);
        cluster.traffic.narrow.add(1);

        cluster.run(1500);

        assertThat(cluster.handovers)
                .allMatch(handover -> cluster.journals().get(handover.journal()).kind() == JournalKind.HOT);
        assertThat(cluster.moves()).allMatch(route -> hot.contains(route.partitionId()));
        assertThat(cluster.traffic.led(1)).as("the node is spared hot load").isLessThan(0.6);
    }

    @Test
    void aBacklogThatFillsALinkMovesNoBystanderUnlessTheNodeStaysSlowAfterwards() {
        ModelCluster cluster = new ModelCluster(6, 600, 1);
        long hot = cluster.partitionsOf(0).getFirst();
        cluster.traffic.heat(List.of(hot), 0, 2e5);
        cluster.traffic.utilisation = 0.05;
        cluster.traffic.replaying.add(1);

        cluster.run(300);
        assertThat(cluster.handovers)
                .allMatch(handover -> cluster.journals().get(handover.journal()).kind() == JournalKind.HOT);
        assertThat(cluster.moves()).allMatch(route -> route.partitionId() == hot);

        cluster.traffic.replaying.clear();
        cluster.traffic.speeds.put(1, 0.001);
        cluster.run(20);
        assertThat(cluster.journalsLedBy(1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPartitionThatWouldFillAnyLinkOrDiskStaysInItsFirstHotJournal(boolean isLink) {
        ModelCluster cluster = new ModelCluster(6, 600, 1);
        List<Long> hot = cluster.partitionsOf(0).subList(0, 1);
        cluster.traffic.utilisation = 0.05;
        cluster.traffic.heat(hot, 0, 2e6);
        cluster.run(60);

        cluster.traffic.heat(hot, 0, 1e8);
        cluster.traffic.pacingMicros = isLink ? 250_000 : 0;
        cluster.traffic.utilisation = isLink ? 0.05 : 1.5;
        cluster.run(600);

        assertThat(cluster.moves()).hasSize(1);
        assertThat(cluster.handovers).isEmpty();
    }

    @Test
    void aVeryHotPartitionLeavesALeaderThatCarriedItWellAndHasSinceSlowedDown() {
        ModelCluster cluster = new ModelCluster(6, 600, 1);
        long hot = cluster.partitionsOf(0).getFirst();
        cluster.traffic.utilisation = 0.05;
        cluster.traffic.pacingMicros = 250_000;
        cluster.traffic.heat(List.of(hot), 0, 1e8);
        cluster.run(60);
        int leader = cluster.journalOf(hot).leader();

        cluster.traffic.speeds.put(leader, 0.1);
        cluster.run(30);

        assertThat(cluster.journalOf(hot).replicas()).doesNotContain(leader);
    }
}

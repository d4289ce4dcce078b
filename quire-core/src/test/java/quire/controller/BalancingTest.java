package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.model.JournalRow;
import quire.protocol.ControlMessage.Yield;

class BalancingTest {
    record Skew(double zipf, long seed) {
        ModelCluster settledCluster() {
            ModelCluster cluster = new ModelCluster(30, zipf, seed);
            cluster.utilisation = 0.2;
            cluster.run(600);
            cluster.forgetMoves();
            return cluster;
        }
    }

    static Stream<Skew> skews() {
        return Stream.of(new Skew(0.5, 1), new Skew(0.75, 2), new Skew(1, 3));
    }

    @ParameterizedTest
    @MethodSource("skews")
    void loadEvensOutInFewMovesAndThenKeepsStill(Skew skew) {
        ModelCluster cluster = new ModelCluster(30, skew.zipf(), skew.seed());
        cluster.utilisation = 0.2;

        cluster.run(300);

        assertEven(cluster);
        assertThat(cluster.handovers).hasSizeLessThan(80);
        assertThat(cluster.replicaMoves).hasSizeLessThan(60);
        cluster.forgetMoves();
        cluster.run(900);
        assertStill(cluster);
    }

    /** Wherever a limit is put, chance now and then takes a node over it that was just within. */
    private static void assertStill(ModelCluster cluster) {
        assertThat(cluster.handovers.size() + cluster.replicaMoves.size()).isLessThan(10);
    }

    /** A node may be left with two heavy journals, if either would overload the only nodes that could take it. */
    private static void assertEven(ModelCluster cluster) {
        assertThat(cluster.overNodes(cluster::led).getMax()).isLessThan(Math.max(1.5, 1.05 * cluster.hottest()));
        assertThat(cluster.overNodes(cluster::held).getMax()).isLessThan(Math.max(1.3, 0.65 * cluster.hottest()));
        assertThat(cluster.overNodes(cluster::replicas).getMax()).isEqualTo(30);
        assertThat(cluster.journals())
                .allMatch(row -> row.replicas().stream()
                                .map(node -> cluster.node(node).rack())
                                .distinct()
                                .count()
                        == 3);
    }

    @ParameterizedTest
    @MethodSource("skews")
    void aClusterThatGrowsTenfoldEndsEven(Skew skew) {
        ModelCluster cluster = new ModelCluster(3, skew.zipf(), skew.seed());
        cluster.utilisation = 0.2;
        cluster.traffic = 1e7;
        cluster.run(30);

        cluster.addNodes(27);
        cluster.run(300);

        assertEven(cluster);
        assertThat(cluster.replicaMoves).as("810 are unavoidable").hasSizeLessThan(880);
    }

    @Test
    void nodesThatJoinTogetherTakeDifferentJournalsAndAFairSampleOfTheLoad() {
        ModelCluster cluster = new ModelCluster(28, 0.5, 1);
        cluster.run(3);

        cluster.addNodes(2);
        cluster.run(18);

        assertThat(cluster.journals())
                .filteredOn(row -> row.replicas().containsAll(List.of(28, 29)))
                .hasSizeLessThan(5);
        assertThat(List.of(28, 29))
                .allSatisfy(node -> assertThat(cluster.held(node)).isBetween(0.7, 1.2));
    }

    @Test
    void aNodeThatWasAwayWhenTheFirstJournalsWereMadeGetsItsShareOfLeadership() {
        ModelCluster cluster = new ModelCluster(3, 1);
        cluster.traffic = 0;
        cluster.addNodes(30);
        cluster.run(5);
        cluster.stop(29);
        cluster.addJournals(0);

        cluster.start(29);
        cluster.run(120);

        assertThat(Collections.frequency(cluster.leaders(), 29)).isGreaterThanOrEqualTo(7);
    }

    @Test
    void aNodeTooLoadedToKeepUpGivesAwayWhatItHasFallenBehindOn() {
        ModelCluster cluster = new ModelCluster(30, 0.5, 1);
        cluster.utilisation = 0.1;
        cluster.heatUp(4);
        cluster.speeds.put(4, 1.0);
        cluster.heldAtMost = 1.5;
        assertThat(cluster.held(4)).isGreaterThan(3);

        cluster.run(100);

        assertThat(cluster.held(4)).isLessThan(1.5);
    }

    @Test
    void theMoreThereIsToCopyTheLongerASwapWaits() {
        ModelCluster cluster = new ModelCluster(30, 0.5, 1);
        cluster.retentionSeconds = 10_000;
        cluster.run(5);
        long movingToEvenCounts = moving(cluster);

        cluster.run(200);
        assertThat(moving(cluster)).isLessThanOrEqualTo(movingToEvenCounts);

        cluster.run(1500);
        assertThat(cluster.replicaMoves).hasSizeGreaterThan((int) movingToEvenCounts);
    }

    private static long moving(ModelCluster cluster) {
        return cluster.replicaMoves.size()
                + cluster.journals().stream()
                        .filter(row -> row.leaving() != JournalRow.NOBODY)
                        .count();
    }

    @Test
    void stragglersShedLeadershipAndThenReplicasWhileTheRestKeepTheirs() {
        ModelCluster cluster = new Skew(0.5, 1).settledCluster();
        cluster.utilisation = 0.55;
        cluster.speeds.putAll(Map.of(1, 0.2, 7, 0.5, 13, 0.5, 19, 0.5, 25, 0.5));

        cluster.run(30);
        assertThat(cluster.led(1)).isLessThan(0.6);
        assertThat(cluster.replicaMoves).isEmpty();

        cluster.run(150);
        assertThat(cluster.overNodes(cluster::busy).getMax()).isLessThan(0.85);
        assertThat(cluster.held(1)).isLessThan(0.6);
        assertThat(IntStream.range(0, 30).filter(node -> !cluster.speeds.containsKey(node)))
                .allMatch(node -> cluster.led(node) > 0.7 && cluster.held(node) > 0.7);

        cluster.forgetMoves();
        cluster.replaceController();
        cluster.run(500);
        assertThat(cluster.handovers.size() + cluster.replicaMoves.size()).isLessThan(5);
    }

    @Test
    void aHotJournalWhoseLeaderCommitsLateGetsThatNodeToItself() {
        ModelCluster cluster = new Skew(0.5, 1).settledCluster();
        JournalRow hottest =
                Collections.max(cluster.journals(), Comparator.comparing(row -> cluster.shareOf(row.id())));

        cluster.crowded.add(hottest.leader());
        cluster.run(40);

        assertThat(cluster.journals())
                .filteredOn(row -> row.leader() == hottest.leader())
                .map(JournalRow::id)
                .containsExactly(hottest.id());
        cluster.forgetMoves();
        cluster.run(500);
        assertThat(cluster.handovers).noneMatch(handover -> handover.successor() == hottest.leader());
    }

    @Test
    void theHottestJournalSoonLosesAFollowerThatStaysLate() {
        ModelCluster cluster = new Skew(0.5, 1).settledCluster();
        JournalRow hottest =
                Collections.max(cluster.journals(), Comparator.comparing(row -> cluster.shareOf(row.id())));
        int follower = hottest.replicas().getLast();

        cluster.utilisation = 0.55;
        cluster.speeds.put(follower, 0.3);
        cluster.run(50);

        assertThat(cluster.journals().get(hottest.id()).replicas()).doesNotContain(follower);
    }

    @Test
    void aStragglerThatRecoversGetsItsShareBack() {
        ModelCluster cluster = new Skew(0.5, 1).settledCluster();
        cluster.utilisation = 0.55;
        cluster.speeds.put(1, 0.5);
        cluster.run(120);
        assertThat(cluster.led(1)).isLessThan(0.6);

        cluster.speeds.clear();
        cluster.run(1400);

        assertThat(cluster.led(1)).isGreaterThan(0.7);
    }

    @Test
    void aClusterThatIsSaturatedThroughoutMovesNothing() {
        ModelCluster cluster = new Skew(0.5, 1).settledCluster();

        cluster.utilisation = 2;
        cluster.run(600);

        assertThat(cluster.handovers).isEmpty();
        assertThat(cluster.replicaMoves).isEmpty();
    }

    @Test
    void aJournalTooHeavyForAnyNodeIsNotPassedRound() {
        ModelCluster cluster = new Skew(1, 1).settledCluster();

        cluster.utilisation = 0.5;
        cluster.run(1200);

        assertThat(cluster.handovers)
                .filteredOn(handover -> 30 * cluster.shareOf(handover.journal()) == cluster.hottest())
                .hasSizeLessThanOrEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("skews")
    void trafficThatRisesAndStopsAsAWholeStartsNoNewBalancing(Skew skew) {
        ModelCluster cluster = skew.settledCluster();

        for (double traffic : List.of(0.0, 1e7, 0.0, 1e8, 3e8, 3e9, 0.0)) {
            cluster.traffic = traffic;
            cluster.run(40);
        }

        assertStill(cluster);
    }

    @ParameterizedTest
    @MethodSource("skews")
    void aRestartMovesOnlyThatNodesJournalsAndTheLightestComeBackFirst(Skew skew) {
        ModelCluster cluster = skew.settledCluster();
        List<Integer> leaders = cluster.leaders();

        for (int node = 0; node < 30; node++) {
            int restarted = node;
            cluster.stop(node);
            cluster.run(30);
            cluster.start(node);
            cluster.run(15);

            assertThat(cluster.handovers).allMatch(handover -> leaders.get(handover.journal()) == restarted);
            assertThat(cluster.leaders()).isEqualTo(leaders);
            List<Double> shares = cluster.handovers.stream()
                    .map(Yield::journal)
                    .map(cluster::shareOf)
                    .toList();
            assertThat(shares.getFirst()).isLessThanOrEqualTo(shares.getLast());
            cluster.forgetMoves();
        }
    }

    @ParameterizedTest
    @MethodSource("skews")
    void aNewControllerKnowsWhereJournalsBelong(Skew skew) {
        ModelCluster cluster = skew.settledCluster();
        List<Integer> leaders = cluster.leaders();

        cluster.stop(0);
        cluster.replaceController();
        cluster.run(5);
        cluster.start(0);
        cluster.run(60);

        assertThat(cluster.leaders()).isEqualTo(leaders);
    }
}

package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quire.controller.ControlMessage.Yield;

class BalancingTest {
    record Skew(double zipf, long seed) {
        ModelCluster settledCluster() {
            ModelCluster cluster = new ModelCluster(30, zipf, seed);
            cluster.run(600);
            cluster.handovers.clear();
            return cluster;
        }
    }

    static Stream<Skew> skews() {
        return Stream.of(0.5, 0.75, 1.0)
                .flatMap(zipf -> IntStream.rangeClosed(1, 2).mapToObj(seed -> new Skew(zipf, seed)));
    }

    @ParameterizedTest
    @MethodSource("skews")
    void leadershipEvensOutInFewMovesAndThenKeepsStill(Skew skew) {
        ModelCluster cluster = new ModelCluster(30, skew.zipf(), skew.seed());
        cluster.run(600);
        int moves = cluster.handovers.size();
        cluster.run(1200);

        assertThat(cluster.overNodes(cluster::led).getMax()).isLessThan(Math.max(1.4, 1.15 * cluster.hottest()));
        assertThat(moves).isLessThan(60);
        assertThat(cluster.handovers).hasSize(moves);
    }

    @ParameterizedTest
    @MethodSource("skews")
    void trafficThatRisesAndStopsAsAWholeMovesNothing(Skew skew) {
        ModelCluster cluster = skew.settledCluster();

        for (double traffic : List.of(0.0, 1e7, 0.0, 1e8, 3e8, 3e9, 0.0)) {
            cluster.traffic = traffic;
            cluster.run(40);
        }

        assertThat(cluster.handovers).isEmpty();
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
            cluster.handovers.clear();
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

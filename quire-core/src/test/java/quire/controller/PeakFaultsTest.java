package quire.controller;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Piece;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeHealth;

/**
 * Seeded faults against the balancer, at two thirds of what the nodes sustain. The nodes differ in speed, and one that is full holds its
 * producers back. {@code -Dpeak.seeds=N} runs more seeds. With the second sixteen, leaders keep their followers' queues short.
 */
@Execution(ExecutionMode.CONCURRENT)
class PeakFaultsTest {
    private static final double UTILISATION = 0.55;
    private static final int RECOVERY_SECONDS = 60;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("peak.seeds", 32));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aMinuteAfterAnyTwoFaultsInARowTheClusterIsAsBefore(int seed) {
        var run = new Run(seed);

        int first = run.random.nextInt(run.nodes);
        run.strike(first);
        run.cluster.run(run.random.nextInt(20));
        // The same node, the next in its zone, or any.
        run.strike(List.of(first, (first + 3) % run.nodes, run.random.nextInt(run.nodes))
                .get(run.random.nextInt(3)));
        run.cluster.run(RECOVERY_SECONDS);

        run.assertAsBefore();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aThreefoldOverloadMovesNothingAndLeavesNoTrace(int seed) {
        var run = new Run(seed);

        run.multiplyLoad(3);
        run.cluster.run(5);
        assertThat(run.cluster.state.topology().nodes().values())
                .allMatch(node -> node.health() == NodeHealth.OVERLOADED);
        run.cluster.forgetMoves();
        run.cluster.run(25);
        assertThat(run.cluster.moves()).isEmpty();
        run.multiplyLoad(1 / 3.0);
        run.cluster.run(RECOVERY_SECONDS);

        assertThat(run.cluster.handovers).isEmpty();
        run.assertAsBefore();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 16, 17, 18, 19})
    void aNodeThatIsFarWeakerShedsLoadEvenInAFullCluster(int seed) {
        var run = new Run(seed);
        run.multiplyLoad(2.3);
        run.cluster.run(10);
        assertThat(run.cluster.node(1).health()).isEqualTo(NodeHealth.OVERLOADED);

        run.traffic.speeds.compute(1, (_, usual) -> 0.3 * Objects.requireNonNull(usual));
        run.cluster.run(40);

        assertThat(run.traffic.led(1)).isLessThan(0.7 * run.traffic.led(2));
        assertThat(run.cluster.isRelieved(1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 16, 17, 18, 19})
    void aNodeThatLosesHalfItsCoresIsRelievedWithinFiveSecondsAndNoOtherIsCut(int seed) {
        var run = new Run(seed);
        double usual = run.traffic.speeds.getOrDefault(1, 1.0);

        run.traffic.robbed.add(1);
        run.traffic.speeds.put(1, usual / 2);
        run.cluster.run(5);
        for (int second = 0; second < 55; second++) {
            assertThat(run.traffic.busy(1)).as("after %d s", 5 + second).isLessThan(0.85);
            run.cluster.run(1);
            assertThat(IntStream.range(0, run.nodes).filter(run.cluster::isRelieved))
                    .containsExactly(1);
        }
        run.traffic.robbed.clear();
        run.traffic.speeds.put(1, usual);
        run.cluster.run(RECOVERY_SECONDS);

        run.assertAsBefore();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 16, 17})
    void aLeaderThatHoldsProducersBackIsNotTakenForIdle(int seed) {
        var run = new Run(seed, 30);
        long before = partitionsLedBy(run, 1);

        run.traffic.admittedShares.put(1, 0.3);
        for (int second = 0; second < 60; second++) {
            run.cluster.run(1);
            assertThat(partitionsLedBy(run, 1)).as("after %d s", second).isLessThanOrEqualTo(before);
        }
        run.traffic.admittedShares.clear();
        run.cluster.run(2 * RECOVERY_SECONDS);

        run.assertAsBefore();
    }

    private static long partitionsLedBy(Run run, int node) {
        return run.traffic.rates.keySet().stream()
                .map(id -> Objects.requireNonNull(run.cluster.state.catalog().routeOf(id)))
                .filter(route ->
                        run.cluster.state.topology().journal(route.journal()).leader() == node)
                .count();
    }

    /** No piece expires meanwhile, as with a week's retention. */
    @Test
    void aNodeThatSlowsDownEveryFewMinutesForHoursLeavesPiecesForTroubleThatLasts() {
        var run = new Run(0);
        double usual = run.traffic.speeds.getOrDefault(1, 1.0);
        run.traffic.robbed.add(1);
        for (int time = 0; time < 60; time++) {
            run.traffic.speeds.put(1, usual / 2);
            run.cluster.run(15);
            run.traffic.speeds.put(1, usual);
            run.cluster.run(105);
        }
        assertThat(run.traffic.mostPieces()).isLessThan(Piece.MAX_PIECES / 2);

        run.traffic.speeds.put(1, usual / 2);
        run.cluster.run(300);
        assertThat(run.traffic.busy(1)).isLessThan(0.85);
        run.traffic.speeds.put(1, usual);
        run.cluster.run(900);

        run.assertAsBefore();
    }

    /** Each host takes another part of its machine's CPU every few seconds, so some node is always the latest. */
    @ParameterizedTest
    @ValueSource(ints = {16, 17})
    void overloadedNodesThatTakeTurnsAtBeingSlowKeepTheirSharesAndTheirPartitions(int seed) {
        var run = new Run(seed, 30);
        run.multiplyLoad(1.6);

        Set<Integer> cut = new HashSet<>();
        for (int second = 0; second < 180; second++) {
            for (int node = 0; node < run.nodes; node++) {
                if (second == 0 || run.random.nextInt(15) == 0) {
                    run.traffic.speeds.put(node, run.random.nextDouble(0.5, 1.1));
                }
            }
            run.cluster.run(1);
            IntStream.range(0, run.nodes).filter(run.cluster::isRelieved).forEach(cut::add);
        }

        assertThat(cut).isEmpty();
        assertThat(run.cluster.moves()).isEmpty();
        assertThat(run.cluster.handovers).isEmpty();
    }

    /** Each is dropped by the other, and no lighter load would bring it back. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 16, 17, 18, 19})
    void twoNodesThatDoNotReachEachOtherKeepTheirShares(int seed) {
        var run = new Run(seed);
        JournalRow shared = run.cluster.journals(JournalKind.HOT).getFirst();
        int follower = shared.replicasBut(shared.leader()).getFirst();
        run.traffic.brokenLinks.add(Set.of(shared.leader(), follower));

        run.cluster.run(120);

        assertThat(run.cluster.state.topology().journal(shared.id()).memberOn(follower))
                .isNull();
        assertThat(IntStream.range(0, run.nodes).filter(run.cluster::isRelieved))
                .isEmpty();
        assertThat(run.cluster.moves()).isEmpty();
        run.traffic.brokenLinks.clear();
        run.cluster.run(5);
        run.assertAsBefore();
    }

    /** Nothing may make a fragile client change nodes, so the node can shed only what it follows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSlowLeaderOfPinnedPartitionsIsShownAsOverloadedAndThenNothingMoves(int seed) {
        var run = new Run(seed);
        run.cluster.markFragile(_ -> true);
        double usual = run.traffic.speeds.getOrDefault(1, 1.0);
        // With a rise in load, or it would be demoted.
        run.multiplyLoad(0.5);
        run.cluster.run(40);
        run.multiplyLoad(2);
        run.traffic.speeds.put(1, 0.38);

        run.cluster.run(90);
        assertThat(run.cluster.node(1).health()).isEqualTo(NodeHealth.OVERLOADED);
        run.cluster.commits.clear();
        run.cluster.run(300);
        assertThat(run.cluster.moves()).hasSizeLessThan(5);

        run.traffic.speeds.put(1, usual);
        run.cluster.run(RECOVERY_SECONDS);
        assertThat(run.cluster.handovers).isEmpty();
        run.assertAsBefore();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 9, 30})
    void aDeadNodesJournalsOfEachKindAreSharedAmongFourNodes(int nodes) {
        for (int node = 0; node < 3; node++) {
            var cluster = new ModelCluster(nodes, 600, node);
            cluster.traffic.heat(BalancingTest.hotSet(cluster, 0, 600), 0.6, 5e7 * nodes);
            cluster.run(30);
            int dead = node;

            cluster.stop(dead);
            cluster.run(1);

            assertThat(heirs(cluster, dead, JournalKind.QUIET)).hasSize(4).allMatch(journals -> journals <= 3);
            assertThat(heirs(cluster, dead, JournalKind.HOT)).hasSizeGreaterThan(2);
        }
    }

    /** How many of the node's journals each of its successors leads. */
    private static Collection<Long> heirs(ModelCluster cluster, int node, JournalKind kind) {
        return cluster.journals(kind).stream()
                .filter(row -> row.preferredLeader() == node)
                .collect(groupingBy(JournalRow::leader, counting()))
                .values();
    }

    static final class Run {
        final Random random;
        final int nodes;
        final ModelCluster cluster;
        final ModelTraffic traffic;
        private final List<String> story = new ArrayList<>();
        private final List<Integer> leaders;
        private final double[] work;
        private final int[] capacities;

        Run(int seed) {
            this(seed, List.of(6, 6, 9, 15).get(seed % 4));
        }

        Run(int seed, int nodes) {
            this.nodes = nodes;
            random = new Random(1_000_003L * seed);
            cluster = new ModelCluster(nodes, 600, seed);
            traffic = cluster.traffic;
            IntStream.range(0, nodes).forEach(node -> traffic.speeds.put(node, random.nextDouble(0.9, 1.25)));
            traffic.holdsBack = true;
            traffic.keepsAim = seed / 16 % 2 == 1;
            traffic.heat(BalancingTest.hotSet(cluster, 0, 600).subList(0, Math.min(12 * nodes, 240)), 0.5, 5e7 * nodes);
            cluster.run(20);
            traffic.utilisation = UTILISATION;
            cluster.run(60);
            cluster.forgetMoves();
            leaders = cluster.leaders();
            work = IntStream.range(0, nodes).mapToDouble(this::workOf).toArray();
            capacities = IntStream.range(0, nodes).map(cluster::capacityOf).toArray();
        }

        void strike(int node) {
            int seconds = random.nextInt(10, 61);
            double usual = traffic.speeds.getOrDefault(node, 1.0);
            double part = List.of(0.0, 0.02, 0.3, 0.5).get(random.nextInt(4));
            boolean controllerChanges = random.nextInt(4) == 0;
            story.add("node %d at %.2f of its speed for %d s".formatted(node, part, seconds));
            if (part == 0) {
                cluster.stop(node);
            } else {
                traffic.speeds.put(node, part * usual);
            }
            cluster.run(seconds);
            traffic.speeds.put(node, usual);
            if (part == 0) {
                cluster.start(node);
            }
            if (controllerChanges) {
                story.add("a new controller");
                cluster.replaceController();
            }
        }

        void multiplyLoad(double factor) {
            traffic.rates.replaceAll((_, rate) -> factor * rate);
            traffic.utilisation *= factor;
        }

        private double workOf(int node) {
            return (traffic.led(node) + traffic.held(node)) / 2;
        }

        void assertAsBefore() {
            assertThat(traffic.secondsBehind()).as("lag after %s", story).isLessThan(0.1);
            assertThat(cluster.leaders()).as("leaders after %s", story).isEqualTo(leaders);
            for (int node = 0; node < nodes; node++) {
                assertThat(cluster.capacityOf(node))
                        .as("node %d's capacity after %s", node, story)
                        .isGreaterThanOrEqualTo(capacities[node]);
                assertThat(workOf(node))
                        .as("node %d's work after %s", node, story)
                        .isBetween(work[node] - 0.2, work[node] + 0.2);
            }
        }
    }
}

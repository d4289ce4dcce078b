package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.simulator.scenarios.MovePolicyTest.MOVABLE;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Message.Lane;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

/**
 * Who loses a share of the hot load, with the real leaders, their windows and their in-sync sets. Topics keep their messages for a
 * week, so every move leaves a piece. {@code -Dsound.seeds=N} runs more seeds.
 */
class SoundNodesTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("sound.seeds", 4));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 12})
    void aNodeWhosePathsGrowLongerKeepsItsShareAndSoDoItsNeighbours(int nodes) {
        var run = new Run(nodes, 1);

        run.lengthenPathsOf(run.cluster.node(3), ofMillis(7));
        run.watchFor(25);

        assertThat(run.everCut).isEmpty();
    }

    @Test
    void aFollowerThatOneLeaderKeepsDroppingForASlowLinkKeepsItsShareAndSoDoesThatLeader() {
        var run = new Run(4, 1);
        SimulatedPartition partition = run.hot.getFirst();
        SimulatedNode follower = partition.followers().getFirst();

        run.cluster.network().delayLane(partition.leader(), follower, Lane.HOT, ofMillis(400));
        run.cluster.runUntil(() -> !partition.inSync().contains(follower), ofSeconds(10));
        run.watchFor(25);

        assertThat(run.everCut).isEmpty();
    }

    @Test
    void aFollowerThatAllItsLeadersDropFromTheirHotJournalsIsCut() {
        var run = new Run(6, 1);
        SimulatedNode narrow = Collections.max(run.cluster.nodes(), Comparator.comparingLong(run::hotLeadersOf));

        run.cluster.nodes().forEach(from -> run.cluster.network().delayLane(from, narrow, Lane.HOT, ofMillis(400)));
        run.watchFor(10);

        assertThat(run.everCut).containsExactly(narrow.id());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyNodesThatHadAFaultAreCutAndNoneStaysSo(int seed) {
        var run = new Run(6, seed);
        var random = new Random(1_000_003L * seed);
        Set<Integer> struck = new TreeSet<>();

        for (int fault = 0; fault < 3; fault++) {
            SimulatedNode node = run.cluster.node(random.nextInt(6));
            SimulatedNode other = run.cluster.node((node.id() + random.nextInt(1, 6)) % 6);
            int seconds = random.nextInt(2, 12);
            switch (random.nextInt(6)) {
                case 0 -> run.lengthenPathsOf(node, ofMillis(random.nextInt(3, 8)));
                case 1 -> run.cluster.network().delayLane(node, other, Lane.HOT, ofMillis(random.nextInt(50, 900)));
                case 2 -> run.cluster.network().cutPeerPort(node, other);
                case 3 -> node.kill();
                case 4 -> {
                    node.pause();
                    seconds = random.nextInt(1, 4);
                }
                default -> {
                    node.slowDisk(ofMillis(random.nextInt(20, 200)));
                    struck.add(node.id());
                }
            }
            run.watchFor(seconds);
            run.cluster.heal();
            run.watchFor(random.nextInt(3, 8));
        }
        run.cluster.runUntil(run::isAsAtFirst, ofSeconds(60));

        assertThat(run.everCut).isSubsetOf(struck);
        assertThat(run.hot)
                .allSatisfy(partition -> assertThat(partition.earlierPieces()).hasSizeLessThan(6));
    }

    /** Each leader sends about 1.1 MB a second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nodesWhoseLinksAreAllFullKeepTheirShares(int seed) {
        var run = new Run(6, seed);
        String large = "x".repeat(5_000);
        run.cluster.network().capUplinks(900_000);

        for (int turn = 0; turn < 1500; turn++) {
            run.hot.forEach(partition -> partition.produceVia(partition.leader(), large));
            run.cluster.runFor(ofMillis(10));
            run.everCut.addAll(run.cut());
        }
        run.watchFor(10);

        assertThat(run.everCut).isEmpty();
    }

    private static final class Run {
        final SimulatedCluster cluster;
        final List<SimulatedPartition> hot;
        final Set<Integer> everCut = new TreeSet<>();

        Run(int nodes, int seed) {
            cluster = SimulatedCluster.withNodes(nodes).seed(seed).pool(2, 2).start();
            hot = cluster.createTopic("busy.events", nodes, MOVABLE);
            List<SimulatedPartition> quiet = IntStream.range(0, 2 * nodes)
                    .mapToObj(tenant -> cluster.createPartition("tenant" + tenant + ".events"))
                    .toList();
            Skew.quiet(cluster, quiet);
            Skew.hot(cluster, hot);
            cluster.runUntil(() -> hot.stream().allMatch(one -> one.row().kind() == JournalKind.HOT), ofSeconds(10));
            watchFor(5);
        }

        void lengthenPathsOf(SimulatedNode far, Duration delay) {
            for (SimulatedNode other : cluster.nodes()) {
                for (Lane lane : Lane.values()) {
                    cluster.network().delayLane(far, other, lane, delay);
                    cluster.network().delayLane(other, far, lane, delay);
                }
            }
        }

        long hotLeadersOf(SimulatedNode follower) {
            return hot.stream()
                    .filter(partition -> partition.followers().contains(follower))
                    .map(SimulatedPartition::leader)
                    .distinct()
                    .count();
        }

        void watchFor(int seconds) {
            for (int second = 0; second < seconds; second++) {
                cluster.runFor(ofSeconds(1));
                everCut.addAll(cut());
            }
        }

        List<Integer> cut() {
            return cluster.topology().nodes().values().stream()
                    .filter(node -> node.strain().capacityPercent() < 100)
                    .map(node -> node.id())
                    .toList();
        }

        boolean isAsAtFirst() {
            return cut().isEmpty()
                    && cluster.topology().journals().stream()
                            .allMatch(row -> row.inSync().size() == JournalRow.COPIES);
        }
    }
}

package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.JournalKind.HOT;
import static quire.model.metadata.JournalKind.QUIET;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.controller.placement.PoolLayout;
import quire.model.Piece;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.protocol.ControlMessage.Yield;

@Execution(ExecutionMode.CONCURRENT)
class BalancingTest {
    static final double TRAFFIC = 1.5e9;
    private static final int HOT_TENANTS = 60;

    static List<Long> hotSet(ModelCluster cluster, int firstTenant, int crowd) {
        return IntStream.range(firstTenant, firstTenant + HOT_TENANTS)
                .mapToObj(tenant -> cluster.partitionsOf(tenant % crowd))
                .flatMap(List::stream)
                .toList();
    }

    static ModelCluster settled(double zipf) {
        ModelCluster cluster = new ModelCluster(30, 3000, 1);
        cluster.traffic.heat(hotSet(cluster, 0, 3000), zipf, TRAFFIC);
        cluster.run(200);
        cluster.forgetMoves();
        return cluster;
    }

    private static void assertEven(ModelCluster cluster) {
        double hottest = cluster.traffic.hottestShare();
        assertThat(cluster.traffic.mostLed()).isLessThan(Math.max(1.13, 1.05 * hottest));
        assertThat(cluster.traffic.mostHeld()).isLessThan(Math.max(1.13, 0.55 * hottest));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5, 0.75, 1})
    void hotPartitionsInTenJournalsSpreadOutAndThenKeepStill(double zipf) {
        ModelCluster cluster = new ModelCluster(30, 3000, 1);
        List<Long> hot = hotSet(cluster, 0, 3000);
        List<JournalRow> ten = new ArrayList<>(cluster.journals(QUIET));
        Collections.shuffle(ten, new Random(1));
        IntStream.range(0, hot.size()).forEach(i -> cluster.move(hot.get(i), ten.get(i / 5 % 10)));
        cluster.forgetMoves();

        cluster.traffic.heat(hot, zipf, TRAFFIC);
        cluster.run(2);
        assertThat(hot).allMatch(partition -> cluster.journalOf(partition).kind() == HOT);
        cluster.run(58);

        assertEven(cluster);
        assertThat(cluster.moves()).hasSizeLessThan(380).allMatch(route -> hot.contains(route.partitionId()));
        cluster.commits.clear();
        cluster.run(900);
        assertThat(cluster.moves()).hasSizeLessThan(10);
        assertThat(cluster.handovers).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 3600})
    void aHotSetThatChangesEveryHalfMinuteStaysEvenInFewPiecesAndGoesHomeAfterwards(int crowd) {
        ModelCluster cluster = new ModelCluster(30, 3600, 1);
        double busiest = 0;

        for (int turn = 0; turn < 60; turn++) {
            cluster.traffic.heat(hotSet(cluster, turn * HOT_TENANTS, crowd), 0.3, TRAFFIC);
            for (int second = 0; second < 30; second++) {
                cluster.run(1);
                busiest += cluster.traffic.mostLed() / 1800;
            }
        }
        cluster.traffic.rates.clear();
        cluster.run(100);

        assertThat(busiest).isLessThan(1.2);
        assertThat(cluster.traffic.mostPieces()).isLessThanOrEqualTo(16);
        assertThat(cluster.handovers).isEmpty();
        assertThat(IntStream.range(0, crowd)).allMatch(tenant -> isTogether(cluster, tenant));
    }

    private static boolean isTogether(ModelCluster cluster, int tenant) {
        List<JournalRow> journals = cluster.partitionsOf(tenant).stream()
                .map(cluster::journalOf)
                .distinct()
                .toList();
        return journals.size() == 1 && journals.getFirst().kind() == QUIET;
    }

    @Test
    void fourEqualPartitionsOnThreeNodesAreNotPassedRound() {
        ModelCluster cluster = new ModelCluster(3, 10, 1);

        cluster.traffic.heat(cluster.partitionsOf(0).subList(0, 4), 0, 8e6);
        cluster.run(1200);

        assertThat(cluster.traffic.mostLed()).isLessThan(1.51);
        assertThat(cluster.moves()).hasSize(4);
    }

    @Test
    void silentPartitionsGoHomeThoughTheirLeaderAndTheControllerChangeAndRequestsAreLost() {
        ModelCluster cluster = new ModelCluster(6, 10, 1);
        JournalRow home = cluster.journalOf(cluster.partitionsOf(0).getFirst());
        cluster.lostRequests = 0.5;
        cluster.traffic.heat(cluster.partitionsOf(0), 0, 1e7);
        cluster.run(10);
        assertThat(cluster.partitionsOf(0))
                .allMatch(partition -> cluster.journalOf(partition).kind() == HOT);
        cluster.traffic.rates.clear();

        for (int node = 0; node < 6; node++) {
            cluster.stop(node);
            cluster.replaceController();
            cluster.run(3);
            cluster.start(node);
            cluster.run(5);
        }
        cluster.run(90);

        assertThat(cluster.partitionsOf(0))
                .allMatch(partition -> cluster.journalOf(partition).id() == home.id());
        assertThat(cluster.traffic.mostPieces()).isEqualTo(3);
    }

    @Test
    void aLargeClusterThatDoublesMovesMoreThanAThousandPartitionsASecond() {
        ModelCluster cluster = new ModelCluster(6, 80_000, 1);
        cluster.addNodes(6);
        cluster.run(40);
        cluster.forgetMoves();

        cluster.run(10);

        assertThat(cluster.moves().size()).isBetween(19_000, 21_000);
    }

    @Test
    void theWaitToGoHomeDoublesAtEachReturn() {
        ModelCluster cluster = new ModelCluster(3, 1, 1);
        long partition = cluster.partitionsOf(0).getFirst();

        for (int wait : List.of(60, 120, 240, 480)) {
            cluster.traffic.heat(List.of(partition), 0, 1e6);
            cluster.run(5);
            cluster.traffic.rates.clear();
            cluster.replaceController();
            cluster.run(wait);
            assertThat(cluster.journalOf(partition).kind()).isEqualTo(HOT);
            cluster.run(20);
            assertThat(cluster.journalOf(partition).kind()).isEqualTo(QUIET);
        }
    }

    @Test
    void aTenantThatRetainsNothingAndHeatsUpWheneverItIsHomeMovesEverMoreRarely() {
        ModelCluster cluster = new ModelCluster(3, 1, 1);
        long partition = cluster.partitionsOf(0).getFirst();
        cluster.traffic.retainsNothing = true;

        for (int second = 0; second < 3600; second += 2) {
            cluster.traffic.rates.clear();
            if (cluster.journalOf(partition).kind() == QUIET) {
                cluster.traffic.rates.put(partition, 1e6);
            }
            cluster.run(2);
        }

        assertThat(cluster.moves().size()).isBetween(8, 14);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, ModelCluster.PER_TENANT})
    void tenantsThatAreHotWhileTheClusterGrowsEndEvenlySpreadAndEachTogether(int hotOfEach) {
        ModelCluster cluster = new ModelCluster(3, 120, 1);
        List<Long> hot = IntStream.range(0, 120)
                .mapToObj(tenant -> cluster.partitionsOf(tenant).subList(0, hotOfEach))
                .flatMap(List::stream)
                .toList();
        cluster.traffic.heat(hot, 0, 2e8);
        cluster.run(20);

        cluster.addNodes(3);
        cluster.run(100);
        assertThat(cluster.mostPartitionsLed()).isLessThan(1.3);
        cluster.traffic.rates.clear();
        cluster.run(150);

        assertThat(cluster.mostPartitionsLed()).isLessThan(1.1);
        assertThat(IntStream.range(0, 120)).allMatch(tenant -> isTogether(cluster, tenant));
    }

    @Test
    void nearTheCapAPartitionStaysInItsHotJournal() {
        ModelCluster cluster = new ModelCluster(3, 1, 1);
        long partition = cluster.partitionsOf(0).getFirst();
        IntStream.range(0, Piece.MAX_PIECES - 2)
                .forEach(i -> cluster.move(partition, cluster.journals(HOT).get(i % 2)));

        cluster.run(600);

        assertThat(cluster.journalOf(partition).kind()).isEqualTo(HOT);
    }

    @Test
    void aClusterThatGrowsTenfoldEndsEvenWithItsTenantsTogetherThoughTheControllerChanges() {
        ModelCluster cluster = new ModelCluster(3, 30_000, 1);
        List<Long> hot = hotSet(cluster, 0, 30_000);
        cluster.traffic.heat(hot, 0.3, TRAFFIC / 10);
        cluster.lostRequests = 0.001;
        cluster.run(30);
        cluster.forgetMoves();

        for (int i = 0; i < 9; i++) {
            cluster.addNodes(3);
            cluster.run(5);
        }
        cluster.run(100);
        cluster.replaceController();
        cluster.run(300);

        assertThat(cluster.mostPartitionsLed()).isLessThan(1.1);
        assertEven(cluster);
        assertThat(IntStream.range(HOT_TENANTS, 30_000)).allMatch(tenant -> isTogether(cluster, tenant));
        assertThat(cluster.moves()).as("135,000 are unavoidable").hasSizeLessThan(137_000);
        assertThat(cluster.commits).allMatch(routes -> routes.size() < 600);
        cluster.forgetMoves();
        cluster.run(100);
        assertThat(cluster.moves()).hasSizeLessThan(10);
    }

    @Test
    void aSingleNewNodeGetsItsShareOfTenants() {
        ModelCluster cluster = new ModelCluster(9, 300, 1);

        cluster.addNodes(1);
        cluster.run(90);

        assertThat(cluster.mostPartitionsLed()).isLessThan(1.1);
        assertThat(cluster.moves().size()).isBetween(125, 160);
    }

    @Test
    void nodesThatJoinTogetherTakeAFairShareOfTheHotLoad() {
        ModelCluster cluster = new ModelCluster(28, 3000, 1);
        cluster.traffic.heat(hotSet(cluster, 0, 3000), 0.5, TRAFFIC);
        cluster.run(30);

        cluster.addNodes(2);
        cluster.run(18);

        assertThat(List.of(28, 29))
                .allSatisfy(node -> assertThat(cluster.traffic.held(node)).isBetween(0.7, 1.2));
    }

    @Test
    void aNodeThatWasAwayWhenTheFirstJournalsWereMadeGetsItsShareOfLeadership() {
        ModelCluster cluster = new ModelCluster(3, new PoolLayout.Fixed(300), 1);
        cluster.addNodes(30);
        cluster.run(5);
        cluster.stop(29);
        cluster.addTenants(100);

        cluster.start(29);
        cluster.run(120);

        assertThat(cluster.journalsLedBy(29)).isGreaterThanOrEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.75, 1})
    void trafficThatRisesAndStopsAsAWholeStartsNoNewBalancing(double zipf) {
        ModelCluster cluster = settled(zipf);
        var full = new LinkedHashMap<>(cluster.traffic.rates);

        for (double part : List.of(1e-9, 0.01, 1e-9, 0.1, 0.2, 2.0, 1e-9)) {
            full.forEach((partition, rate) -> cluster.traffic.rates.put(partition, part * rate));
            // A minute below the threshold would rightly send them home.
            cluster.run(part < 0.1 ? 15 : 40);
        }

        assertThat(cluster.moves()).hasSizeLessThan(10);
        assertThat(cluster.handovers).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.5, 0.75, 1})
    void aRestartMovesNoPartitionAndOnlyThatNodesJournalsAndTheHotOnesComeBackFirst(double zipf) {
        ModelCluster cluster = settled(zipf);
        List<Integer> leaders = cluster.leaders();

        for (int node = 0; node < 30; node++) {
            int restarted = node;
            cluster.stop(node);
            cluster.run(30);
            cluster.start(node);
            cluster.run(15);

            assertThat(cluster.handovers).allMatch(handover -> leaders.get(handover.journal()) == restarted);
            assertThat(cluster.leaders()).isEqualTo(leaders);
            assertThat(cluster.handovers.stream()
                            .map(Yield::journal)
                            .map(cluster.journals()::get)
                            .map(JournalRow::kind))
                    .startsWith(HOT)
                    .isSortedAccordingTo(Comparator.comparing(kind -> kind != HOT));
            cluster.handovers.clear();
        }
        assertThat(cluster.moves()).isEmpty();
    }

    /** At the steepest skew a partition moves every few minutes whoever is the controller. */
    @ParameterizedTest
    @CsvSource({"0.5, 0", "0.75, 0", "1, 1"})
    void aNewControllerKnowsWhereJournalsAndPartitionsBelong(double zipf, int mostMoves) {
        ModelCluster cluster = settled(zipf);
        List<Integer> leaders = cluster.leaders();

        cluster.stop(0);
        cluster.replaceController();
        cluster.run(5);
        cluster.start(0);
        cluster.run(60);

        assertThat(cluster.leaders()).isEqualTo(leaders);
        assertThat(cluster.moves()).hasSizeLessThanOrEqualTo(mostMoves);
    }

    @Test
    void aNodeThatIsBackAfterALongAbsenceLeadsItsShareAgainAndNoTenantIsRehomed() {
        ModelCluster cluster = new ModelCluster(9, 3000, 1);
        long led = cluster.journalsLedBy(4);

        cluster.stop(4);
        cluster.run(400);
        cluster.start(4);
        cluster.run(60);

        assertThat(cluster.journalsLedBy(4)).isBetween(led - 1, led + 1);
        assertThat(cluster.mostPartitionsLed()).isLessThan(1.02);
        assertThat(cluster.moves()).isEmpty();
    }

    @Test
    void hotPartitionsLeaveJournalsWhoseReplicaIsGoneForGood() {
        ModelCluster cluster = settled(0.5);
        List<Long> exposed = cluster.traffic.rates.keySet().stream()
                .filter(partition -> cluster.journalOf(partition).replicas().contains(4))
                .toList();

        cluster.stop(4);
        cluster.run(290);
        assertThat(cluster.moves()).isEmpty();
        cluster.run(320);

        assertThat(cluster.moves().stream().map(Route::partitionId)).containsAll(exposed);
    }
}

package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.controller.BalancingTest.TRAFFIC;
import static quire.controller.BalancingTest.hotSet;
import static quire.model.metadata.JournalKind.HOT;
import static quire.model.metadata.JournalKind.QUIET;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.controller.placement.PoolLayout;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;

/** Balancing at full size, when some tenants' partitions must keep their leaders. */
@Execution(ExecutionMode.CONCURRENT)
class FragileTenantsTest {
    private static List<Integer> leadersOf(ModelCluster cluster, int tenants, IntPredicate chosen) {
        return IntStream.range(0, tenants)
                .filter(chosen)
                .mapToObj(cluster::partitionsOf)
                .flatMap(List::stream)
                .map(partition -> cluster.journalOf(partition).leader())
                .toList();
    }

    @Test
    void hotPartitionsLeaveTheirQuietJournalsAndComeHomeWithOneLeaderThroughout() {
        var cluster = new ModelCluster(30, 3000, 1);
        cluster.markFragile(_ -> true);
        var leaders = leadersOf(cluster, 60, _ -> true);
        var hot = hotSet(cluster, 0, 3000);

        cluster.traffic.heat(hot, 0.75, TRAFFIC);
        cluster.run(2);
        assertThat(hot).allMatch(partition -> cluster.journalOf(partition).kind() == HOT);
        for (int second = 0; second < 200; second++) {
            if (second == 100) {
                cluster.traffic.rates.clear();
            }
            cluster.run(1);
            assertThat(leadersOf(cluster, 60, _ -> true)).isEqualTo(leaders);
        }

        assertThat(hot).allMatch(partition -> cluster.journalOf(partition).kind() == QUIET);
    }

    @Test
    void idempotentNeighboursMakeUpForAQuarterOfTheHotTenants() {
        var cluster = new ModelCluster(30, 3000, 1);
        cluster.markFragile(tenant -> tenant % 4 == 0);

        cluster.traffic.heat(hotSet(cluster, 0, 3000), 0.3, TRAFFIC);
        cluster.run(100);

        assertThat(cluster.traffic.mostLed()).isLessThan(1.2);
    }

    @Test
    void aPartitionWhoseHomeHasAnotherLeaderGetsANewHomeOnItsPresentNode() {
        var cluster = new ModelCluster(6, 10, 1);
        var partitions = cluster.partitionsOf(0);
        int home = cluster.journalOf(partitions.getFirst()).leader();
        var away = cluster.journals(HOT).stream()
                .filter(row -> row.leader() != home)
                .findFirst()
                .orElseThrow();
        partitions.subList(0, 2).forEach(partition -> cluster.move(partition, away));
        cluster.markFragile(_ -> true);

        cluster.run(100);

        assertThat(partitions.subList(0, 2))
                .map(cluster::journalOf)
                .allMatch(row -> row.kind() == QUIET && row.leader() == away.leader());
    }

    @Test
    void growthIsEvenedOutByTheOtherTenants() {
        var cluster = new ModelCluster(3, 600, 1);
        IntPredicate isFragile = tenant -> tenant % 5 == 0;
        cluster.markFragile(isFragile);
        var leaders = leadersOf(cluster, 600, isFragile);

        cluster.addNodes(6);
        cluster.run(120);

        assertThat(leadersOf(cluster, 600, isFragile)).isEqualTo(leaders);
        assertThat(cluster.mostPartitionsLed()).isLessThan(1.1);
    }

    @Test
    void growthWithAFixedNumberOfJournalsGivesNewNodesOnlyFollowersOfPinnedOnes() {
        var cluster = new ModelCluster(3, PoolLayout.of(30, 4), 1);
        cluster.addNodes(3);
        cluster.run(1);
        cluster.addTenants(100);
        cluster.markFragile(_ -> true);
        var leaders = leadersOf(cluster, 100, _ -> true);

        cluster.addNodes(3);
        cluster.run(200);

        assertThat(leadersOf(cluster, 100, _ -> true)).isEqualTo(leaders);
        assertThat(cluster.journals(QUIET)).anyMatch(row -> row.replicas().contains(5));
    }

    @Test
    void aLeadersReplicaStaysIfItsJournalIsPinnedWhileItIsCopied() {
        var cluster = new ModelCluster(3, PoolLayout.of(30, 4), 1);
        cluster.addNodes(3);
        cluster.run(1);
        cluster.addTenants(100);
        cluster.addNodes(3);

        pinWhenAHandoverIsDue(cluster, QUIET, 100);
    }

    @Test
    void aHandoverToEvenOutLeadersIsCalledOffIfItsJournalIsPinnedMeanwhile() {
        var cluster = new ModelCluster(3, 600, 1);
        JournalRow due = awaitHandoverAfterALongAbsence(cluster);

        cluster.markFragile(tenant ->
                cluster.journalOf(cluster.partitionsOf(tenant).getFirst()).id() == due.id());
        cluster.run(60);

        assertThat(cluster.journals().get(due.id()).leader()).isEqualTo(due.leader());
        assertThat(cluster.journals(QUIET)).filteredOn(row -> row.leader() == 1).hasSize(10);
    }

    @Test
    void aHandoverThatIsCalledOffAndStillNeededIsNotChosenAndCalledOffForEver() {
        var cluster = new ModelCluster(3, 600, 1);
        awaitHandoverAfterALongAbsence(cluster);

        cluster.markFragile(_ -> true);
        cluster.run(60);

        assertThat(cluster.journals()).noneMatch(JournalRow::awaitsPreferredLeader);
    }

    private static JournalRow awaitHandoverAfterALongAbsence(ModelCluster cluster) {
        cluster.stop(1);
        cluster.run(330);
        cluster.start(1);
        for (int second = 0; cluster.journals(QUIET).stream().noneMatch(JournalRow::awaitsPreferredLeader); second++) {
            assertThat(second).isLessThan(120);
            cluster.run(1);
        }
        return cluster.journals(QUIET).stream()
                .filter(JournalRow::awaitsPreferredLeader)
                .findFirst()
                .orElseThrow();
    }

    private static void pinWhenAHandoverIsDue(ModelCluster cluster, JournalKind kind, int tenants) {
        Predicate<JournalRow> isDue = row -> !row.keepsLeaderOf(row) && cluster.catalog.partitionsIn(row.id()) > 0;
        for (int second = 0; cluster.journals(kind).stream().noneMatch(isDue); second++) {
            assertThat(second).isLessThan(120);
            cluster.run(1);
        }
        cluster.markFragile(_ -> true);
        var leaders = leadersOf(cluster, tenants, _ -> true);

        cluster.run(100);

        assertThat(leadersOf(cluster, tenants, _ -> true)).isEqualTo(leaders);
    }

    @Test
    void newTenantsAvoidANodeThatPinnedPartitionsMakeHot() {
        var cluster = new ModelCluster(6, 120, 1);
        cluster.markFragile(_ -> true);
        cluster.traffic.heat(cluster.partitionsOf(0), 0, TRAFFIC);
        cluster.run(10);
        int hot = leadersOf(cluster, 1, _ -> true).getFirst();

        cluster.addLaterTenants(60);

        assertThat(leadersOf(cluster, 181, tenant -> tenant > 120)).isNotEmpty().doesNotContain(hot);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatWasOnlyLateDoesNotTakeBackPartitionsThatHaveSinceBeenPinned(boolean controllerChanges) {
        var cluster = new ModelCluster(3, 600, 1);
        cluster.traffic.heat(hotSet(cluster, 0, 600), 0, TRAFFIC);
        cluster.traffic.narrow.add(1);
        cluster.run(120);
        assertThat(cluster.traffic.led(1)).isLessThan(0.6);
        assertThat(cluster.handovers).isEmpty();
        cluster.markFragile(_ -> true);
        var leaders = leadersOf(cluster, 600, _ -> true);

        cluster.traffic.narrow.clear();
        cluster.run(1300);
        if (controllerChanges) {
            cluster.replaceController();
            cluster.run(60);
        }

        assertThat(cluster.isRelieved(1)).isFalse();
        assertThat(leadersOf(cluster, 600, _ -> true)).isEqualTo(leaders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatIsLateOnAFullLinkKeepsItsJournals(boolean controllerChanges) {
        var cluster = new ModelCluster(3, 600, 1);
        cluster.traffic.heat(hotSet(cluster, 0, 600), 0, TRAFFIC);
        cluster.run(5);
        var leaders = cluster.journals(HOT).stream().map(JournalRow::leader).toList();

        cluster.traffic.narrow.add(1);
        cluster.traffic.filledByClients.add(1);
        cluster.run(120);
        if (controllerChanges) {
            cluster.replaceController();
            cluster.run(60);
        }

        assertThat(cluster.isRelieved(1)).isTrue();
        assertThat(cluster.journals(HOT)).map(JournalRow::leader).isEqualTo(leaders);
    }

    /** Its own tenants may be all that makes it slow. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, true"})
    void aBusyNodeThatFallsBehindKeepsItsPinnedHotPartitions(boolean areFragile, boolean leadersChange) {
        var cluster = new ModelCluster(30, 3000, 1);
        cluster.markFragile(_ -> areFragile);
        cluster.traffic.heat(hotSet(cluster, 0, 3000), 0.3, TRAFFIC);
        cluster.run(100);
        var leaders = leadersOf(cluster, 60, _ -> true);

        cluster.traffic.narrow.add(leaders.getFirst());
        cluster.run(120);

        assertThat(cluster.isRelieved(leaders.getFirst())).isTrue();
        assertThat(!leadersOf(cluster, 60, _ -> true).equals(leaders)).isEqualTo(leadersChange);
    }
}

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
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Move;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.simulator.Skew;

class MovePolicyTest {
    /** The writers here have no sequence numbers. {@link FragileWriterTest} shows what happens without this. */
    static final Map<String, String> MOVABLE = Map.of(Topic.LEADER_MOVES, "true");

    private static SimulatedCluster cluster(int nodes) {
        return SimulatedCluster.withNodes(nodes).pool(2, 2).start();
    }

    private static List<SimulatedPartition> tenant(SimulatedCluster cluster, String name) {
        return cluster.createTopic(name + ".events", 5, MOVABLE);
    }

    private static boolean areIn(JournalKind kind, List<SimulatedPartition> partitions) {
        return partitions.stream().allMatch(partition -> partition.row().kind() == kind && partition.isServed());
    }

    @Test
    void hotPartitionsLeaveWithinTwoSecondsForDifferentNodesAndGoHomeAndNothingElseMoves() {
        var cluster = cluster(6);
        var tenant = tenant(cluster, "a");
        var hot = tenant.subList(0, 3);
        cluster.createTopic(Topic.GROUPS, 4, Map.of());
        cluster.healAndSettle();
        var first = hot.stream().map(partition -> partition.fill(3)).toList();
        List<JournalRow> journals = cluster.topology().journals();
        Skew.quiet(cluster, tenant.subList(3, 4));

        Skew skew = Skew.hot(cluster, hot);
        cluster.runUntil(() -> areIn(HOT, hot), ofMillis(2200));
        cluster.runFor(ofSeconds(5));
        assertThat(hot).map(SimulatedPartition::leader).doesNotHaveDuplicates();
        skew.stop();
        cluster.runFor(ofSeconds(80));

        assertThat(tenant)
                .map(SimulatedPartition::journal)
                .containsOnly(tenant.getLast().journal());
        assertThat(tenant).map(partition -> partition.route().piece()).containsExactly(2, 2, 2, 0, 0);
        assertThat(cluster.topology().journals())
                .usingRecursiveComparison()
                .ignoringFields("floor")
                .isEqualTo(journals);
        assertThat(hot).map(partition -> partition.consumeAll().subList(0, 3)).isEqualTo(first);
    }

    @Test
    void aSilentPartitionGoesHomeThoughItsLeaderAndTheControllerHaveChanged() {
        var cluster = cluster(4);
        var hot = tenant(cluster, "a").subList(0, 1);
        Skew skew = Skew.hot(cluster, hot);
        cluster.runUntil(() -> areIn(HOT, hot), ofSeconds(5));
        skew.stop();

        hot.getFirst().leader().restart();
        cluster.runFor(ofSeconds(10));
        cluster.deposeController();
        cluster.runFor(ofSeconds(70));

        assertThat(hot.getFirst().row().kind()).isEqualTo(QUIET);
        assertThat(hot.getFirst().route().piece()).isEqualTo(2);
    }

    @Test
    void aCompactedPartitionGoesHomeOnlyOnceItsBurstIsCleaned() {
        var cluster = cluster(4);
        var settings = Map.of(Topic.LEADER_MOVES, "true", "cleanup.policy", "compact", "segment.ms", "120000");
        var table = cluster.createTopic("a.prices", 1, settings);
        Skew skew = Skew.hot(cluster, table);
        cluster.runUntil(() -> areIn(HOT, table), ofSeconds(5));
        skew.stop();
        IntStream.range(0, 12)
                .forEach(_ ->
                        table.getFirst().produce("tea=" + "x".repeat(150_000)).awaitAcknowledged());

        cluster.runFor(ofSeconds(100));
        assertThat(table.getFirst().row().kind()).isEqualTo(HOT);

        cluster.runUntil(() -> areIn(QUIET, table), ofSeconds(200));
    }

    @Test
    void aPartitionThatAnOperatorHasMovedIsNotSentStraightHome() {
        var cluster = cluster(3);
        var partition = tenant(cluster, "a").getFirst();
        cluster.healAndSettle();
        int journal = cluster.topology().journals().getLast().id();

        cluster.administer(new AdminCommand.MovePartitions(journal, List.of(Move.of(partition.route(), journal))));
        cluster.runFor(ofSeconds(80));

        assertThat(partition.row().kind()).isEqualTo(HOT);
    }

    @Test
    void aHotPartitionLeavesASlowFollowerWhichAlsoHandsOverItsQuietAndGroupJournals() {
        var cluster = cluster(6);
        var quiet = IntStream.range(0, 12)
                .mapToObj(i -> tenant(cluster, "t" + i).getFirst())
                .toList();
        var shard = cluster.createTopic(Topic.GROUPS, 1, Map.of()).getFirst();
        var hot = tenant(cluster, "hot").subList(0, 1);
        cluster.runFor(ofSeconds(45));
        Skew.quiet(cluster, quiet);
        Skew.hot(cluster, hot);
        cluster.runUntil(() -> areIn(HOT, hot), ofSeconds(5));
        SimulatedNode slow = shard.leader();
        hot.getFirst()
                .moveTo(cluster.topology().journals().stream()
                        .filter(row -> row.kind() == HOT
                                && row.replicasBut(row.leader()).contains(slow.id()))
                        .findFirst()
                        .orElseThrow()
                        .id());

        slow.slowDisk(ofMillis(60));
        cluster.runFor(ofSeconds(25));

        assertThat(slow.journalsLed()).isZero();
        assertThat(hot.getFirst().replicas()).doesNotContain(slow);
    }

    @Test
    void afterGrowthTenantsAreSpreadOverTheNewNodesEachTogetherAndWithItsMessages() {
        var cluster = cluster(3);
        var tenants = IntStream.range(0, 24)
                .mapToObj(i -> List.of(
                        cluster.createTopic("t" + i + ".a", 3, MOVABLE),
                        cluster.createTopic("t" + i + ".b", 2, MOVABLE)))
                .map(topics -> topics.stream().flatMap(List::stream).toList())
                .toList();
        var messages = tenants.stream().map(tenant -> tenant.getFirst().fill(2)).toList();

        IntStream.range(0, 3).forEach(_ -> cluster.addNode());
        cluster.runFor(ofSeconds(35));

        assertThat(tenants)
                .allMatch(tenant -> tenant.stream()
                                .map(SimulatedPartition::journal)
                                .distinct()
                                .count()
                        == 1);
        assertThat(cluster.nodes())
                .allMatch(node -> tenants.stream()
                                .filter(tenant -> tenant.getFirst().leader() == node)
                                .count()
                        == 4);
        assertThat(tenants).map(tenant -> tenant.getFirst().consumeAll()).isEqualTo(messages);
    }
}

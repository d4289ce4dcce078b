package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.spi.BucketSettings;

/** Backups go on, and old ones go, whatever else the cluster does. One that is late is reported. */
class BackupAgeTest extends RestoreStory {
    private static Stream<String> warnings(SimulatedCluster cluster) {
        return cluster.nodes().stream()
                .filter(SimulatedNode::isRunning)
                .flatMap(node -> node.broker().status().warnings().stream());
    }

    private static void changeLeaderOf(SimulatedPartition partition) {
        SimulatedNode leader = partition.leader();
        leader.setDuty(NodeInfo.Duty.MAINTENANCE);
        partition.cluster.runUntil(() -> partition.isServed() && partition.leader() != leader, ofSeconds(30));
        leader.setDuty(NodeInfo.Duty.NORMAL);
    }

    @Test
    void twoBusyTablesThatWereUploadedBeforeAreBothSavedAgainAndAgain() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(600_000, PERIOD_MILLIS, 4 << 10, 4 << 10, 1 << 20, 600_000))
                .start();
        SimulatedPartition small = cluster.createPartition("bank.table0");
        SimulatedPartition large = cluster.createPartition("bank.table1");
        if (large.journal() != small.journal()) {
            large.moveTo(small.journal());
        }
        IntStream.range(0, 350)
                .forEach(key -> (key < 150 ? small : large)
                        .produce("row%d=%500s".formatted(key, "row"))
                        .awaitAcknowledged());
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        // A copy of both then takes about four periods.
        cluster.delayBucket(ofMillis(70), ofMillis(80));
        Stream.of(small, large)
                .forEach(table -> cluster.administer(
                        new AdminCommand.ConfigureTopic(table.topic().number(), COMPACTED, List.of())));
        writeFor(15 * PERIOD_MILLIS, small, large);

        for (int i = 0; i < 4; i++) {
            writeFor(3 * PERIOD_MILLIS, small, large);
            Remains.Restored restored = restore(cluster, OptionalLong.empty());
            assertThat(cluster.wallMillis() - restored.completeMillis()).isLessThan(8 * PERIOD_MILLIS);
            assertComplete(restored);
        }
        assertThat(small.history.cleaning.cleanedEnd()).isGreaterThan(450);
    }

    @Test
    void theCatalogIsSavedWhileTheFirstJournalHasNoLeader() {
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(6).bucket(SETTINGS).start();
        SimulatedPartition first = cluster.createPartitionOn(
                "shop.first", Map.of(), cluster.nodes().subList(3, 6));
        assertThat(first.journal()).isZero();
        assertThat(cluster.createPartition("shop.second").journal()).isPositive();
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        first.replicas().forEach(SimulatedNode::kill);
        cluster.runFor(ofSeconds(10));
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        writeFor(PERIOD_MILLIS, orders);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));

        assertThat(Remains.readAll(
                        restore(cluster, OptionalLong.empty()).cluster().partition(orders.id())))
                .isNotEmpty()
                .hasSameSizeAs(messages);
    }

    @Test
    void aLateBackupIsReportedThoughNoLeaderLastsLong() {
        SimulatedCluster cluster = start(1);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        writeFor(2 * PERIOD_MILLIS, orders);
        cluster.bucket().refuse(key -> key.startsWith("backup/") && key.contains("/" + orders.journal() + "/"));
        for (int i = 0; i < 5; i++) {
            changeLeaderOf(orders);
            writeFor(3 * PERIOD_MILLIS, orders);
        }
        cluster.awaitPreferredLeaders();
        cluster.runFor(ofMillis(PERIOD_MILLIS));

        assertThat(warnings(cluster)).anyMatch(warning -> warning.contains("no backup has had"));
    }

    @Test
    void aBackupThatGoesOnWithoutAMovedTableIsReportedAsLate() {
        SimulatedCluster cluster = start(1);
        SimulatedPartition table =
                cluster.createTopic("shop.table", 1, COMPACTED).getFirst();
        SimulatedPartition other = cluster.createPartition("shop.other");
        String home = "/" + table.journal() + "/";
        cluster.runFor(ofMillis(PERIOD_MILLIS));
        cluster.bucket().refuse(key -> key.startsWith("backup/") && key.contains(home));
        writeFor(PERIOD_MILLIS, table);
        cluster.runFor(ofMillis(PERIOD_MILLIS));
        table.moveTo(other.journal());
        writeFor(15 * PERIOD_MILLIS, other);

        assertThat(other.leader().broker().status().warnings())
                .anyMatch(warning -> warning.contains("no backup has had"));
    }

    @Test
    void aBusyClusterWhoseBackupsKeepUpReportsNothing() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(500, 20_000, 1 << 20, 2 << 10, 1 << 20, 6_000_000))
                .start();
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        for (int second = 0; second < 200; second++) {
            writeFor(1000, orders);
            assertThat(warnings(cluster)).isEmpty();
        }
    }

    @Test
    void messagesAreEvictedAndErasedThoughNoLeaderLastsForAPeriod() {
        long uploadMillis = 4000;
        SimulatedCluster cluster = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(60_000, uploadMillis, 16 << 10, 2 << 10, 1 << 20, 60_000))
                .start();
        SimulatedPartition secrets = cluster.createPartition("shop.secrets");
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        if (orders.journal() != secrets.journal()) {
            orders.moveTo(secrets.journal());
        }
        secrets.produce("a secret").awaitAcknowledged();
        orders.fill(200);
        cluster.runFor(ofMillis(2 * uploadMillis));
        deleteTopic(secrets);
        List<String> backups = cluster.bucket().objects().keySet().stream()
                .filter(key -> key.matches("backup/.*/(catalog|" + orders.journal() + ")/.*"))
                .toList();

        // Six hours and a little, were the periods of five minutes.
        for (int restarts = 0; restarts < 160; restarts++) {
            cluster.nodes().forEach(SimulatedNode::restart);
            cluster.runUntil(orders::isServed, ofSeconds(30));
            cluster.runFor(ofMillis(uploadMillis * 2 / 3));
            write(orders);
        }

        assertThat(cluster.bucketWatch().objectsHolding("a secret")).isEmpty();
        assertThat(cluster.bucket().objects().keySet()).doesNotContainAnyElementsOf(backups);
        assertThat(cluster.bucketWatch()
                        .stateAt(orders.leader(), orders.journal())
                        .localStart(orders.route().pieceId()))
                .isGreaterThanOrEqualTo(200);
    }

    @Test
    void aTopicWithoutAPolicyIsSavedWhateverItsRetentionSays() {
        SimulatedCluster cluster = start(1);
        writeFor(
                4 * PERIOD_MILLIS,
                cluster.createTopic("shop.kept", 1, Map.of("cleanup.policy", "", "retention.ms", "100"))
                        .getFirst());

        assertComplete(restore(cluster, OptionalLong.empty()));
    }

    @Test
    @ExpectedToFail(
            value = "A cleaning replaces the whole table, which must then be copied whole",
            withExceptions = AssertionError.class)
    void aTableThatTakesFourPeriodsToCopyLosesNoMoreThanTwo() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(600_000, PERIOD_MILLIS, 4 << 10, 4 << 10, 1 << 20, 600_000))
                .start();
        SimulatedPartition table =
                cluster.createTopic("bank.table", 1, COMPACTED).getFirst();
        IntStream.range(0, 350)
                .forEach(key ->
                        table.produce("row%d=%500s".formatted(key, "row")).awaitAcknowledged());
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.delayBucket(ofMillis(70), ofMillis(80));

        for (int i = 0; i < 4; i++) {
            writeFor(3 * PERIOD_MILLIS, table);
            assertThat(cluster.wallMillis()
                            - restore(cluster, OptionalLong.empty()).completeMillis())
                    .isLessThan(2 * PERIOD_MILLIS);
        }
    }
}

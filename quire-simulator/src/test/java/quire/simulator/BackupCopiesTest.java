package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.read.TierVerifier;
import quire.feature.tiering.state.Tiers;
import quire.model.metadata.AdminCommand;
import quire.spi.BucketSettings;

/** The copies that backups make of compacted topics. */
class BackupCopiesTest {
    private static final long PERIOD_MILLIS = 2000;

    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3)
            .bucket(new BucketSettings(60_000, PERIOD_MILLIS, 4 << 10, 4 << 10, 1 << 20, 144 * PERIOD_MILLIS))
            .start();
    private final SimulatedPartition orders = cluster.createPartition("shop.orders");

    private SimulatedPartition table(String setting, long millis) {
        SimulatedPartition table = cluster.createTopic(
                        "bank.table", 1, Map.of("cleanup.policy", "compact", setting, "" + millis))
                .getFirst();
        table.moveTo(orders.journal());
        return table;
    }

    private static void fill(SimulatedPartition table, int keys) {
        IntStream.range(0, keys)
                .forEach(key ->
                        table.produce("key%d=%500s".formatted(key, "row")).awaitAcknowledged());
    }

    private static List<String> read(Remains.Restored restored, SimulatedPartition partition) {
        return Remains.readAll(restored.cluster().partition(partition.id())).values().stream()
                .map(KeyedRecord::text)
                .toList();
    }

    private Remains.Restored restore() {
        return Remains.of(cluster).restore(-1, OptionalLong.empty(), BackupWorkload::keepingAll);
    }

    @Test
    void aTableThatIsCleanedFasterThanItIsCopiedHoldsUpNoNeighboursBackupAndIsSavedToo() {
        SimulatedPartition table = table("max.compaction.lag.ms", 500);
        fill(table, 300);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        // A copy of the table then takes about five periods.
        cluster.delayBucket(ofMillis(70), ofMillis(80));
        List<Long> writtenMillis = new ArrayList<>();
        for (int step = 0; step <= 200; step++) {
            table.produce("counter=" + step).awaitAcknowledged();
            orders.produce("order " + step).awaitAcknowledged();
            writtenMillis.add(cluster.wallMillis());
            cluster.runFor(ofMillis(PERIOD_MILLIS / 4));
            if (step >= 100 && step % 10 == 0) {
                Remains.Restored restored = restore();
                long vouchedFor = writtenMillis.stream()
                        .filter(millis -> millis < restored.completeMillis())
                        .count();
                assertThat(read(restored, orders)).hasSizeGreaterThan(step - 10);
                assertThat(vouchedFor).isGreaterThan(step - 50);
                assertThat(read(restored, table))
                        .hasSizeGreaterThan(300)
                        .last()
                        .matches(text -> Long.parseLong(text.substring("counter=".length())) >= vouchedFor - 1);
            }
        }
    }

    @Test
    void theFirstCopyOfATopicThatHasBecomeCompactedHoldsUpNoNeighboursBackup() {
        SimulatedPartition table = cluster.createPartition("bank.table");
        table.moveTo(orders.journal());
        fill(table, 2000);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.delayBucket(ofMillis(70), ofMillis(80));
        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500"),
                List.of()));
        for (int step = 0; step < 24; step++) {
            table.produce("counter=" + step).awaitAcknowledged();
            orders.produce("order " + step).awaitAcknowledged();
            cluster.runFor(ofMillis(PERIOD_MILLIS / 4));
        }
        Remains remains = Remains.of(cluster);
        Remains.Restored restored =
                remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll);

        // The stated time stays within milliseconds of the change of policy, on either side of it.
        assertThat(restored.missing()).allMatch(line -> line.startsWith("bank.table: its settings were changed"));
        assertThat(read(restored, orders)).hasSizeGreaterThan(24 - 10);
        assertThat(read(restored, table)).hasSizeGreaterThanOrEqualTo(2000);
    }

    @Test
    void aTableWhoseTieredMessagesHaveJustBeenCleanedStaysInTheBackupsAndHoldsUpNoNeighbours() {
        SimulatedPartition table = cluster.createPartition("bank.table");
        table.moveTo(orders.journal());
        fill(table, 600);
        fill(table, 600);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500"),
                List.of()));
        cluster.runUntil(() -> table.history.cleaning.cleanedEnd() >= 1200, ofMillis(60 * PERIOD_MILLIS));
        cluster.delayBucket(ofMillis(70), ofMillis(80));

        for (int step = 1; step <= 60; step++) {
            orders.produce("order " + step).awaitAcknowledged();
            cluster.runFor(ofMillis(PERIOD_MILLIS / 4));
            if (step % 20 == 0) {
                Remains.Restored restored = restore();
                assertThat(read(restored, orders)).hasSizeGreaterThan(step - 12);
                assertThat(Set.copyOf(read(restored, table))).hasSize(600);
            }
        }
    }

    @Test
    void aTableThatIsCleanedBeforeAndAfterAnOutingKeepsItsOldKeysWhileItsJournalsBackupsFail() {
        SimulatedPartition table = table("min.compaction.lag.ms", 3_600_000);
        int elsewhere = cluster.createPartition("shop.invoices").journal();
        fill(table, 3);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.bucket().refuse(key -> key.startsWith("backup/") && key.contains("/" + orders.journal() + "/"));
        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "10"),
                List.of()));
        cluster.runUntil(() -> table.history.cleaning.cleanedEnd() == 3, ofMillis(5000));

        table.moveTo(elsewhere);
        table.produce("away=1").awaitAcknowledged();
        table.moveTo(orders.journal());
        cluster.runUntil(() -> table.history.cleaning.cleanedEnd() == 4, ofMillis(5000));
        cluster.runFor(ofMillis(5 * PERIOD_MILLIS));

        assertThat(read(restore(), table))
                .filteredOn(text -> text.startsWith("key"))
                .hasSize(3);
    }

    @Test
    void aTableOnScarceDisksKeepsItsKeysThoughTheirLatestValuesAreInAJournalWhoseBackupsFail() {
        SimulatedPartition table = table("min.compaction.lag.ms", 3_600_000);
        int elsewhere = cluster.createPartition("shop.invoices").journal();
        fill(table, 12);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.bucket().refuse(key -> key.startsWith("backup/") && key.contains("/" + orders.journal() + "/"));
        for (int i = 0; i < 72; i++) {
            table.produce("key" + i % 12 + "=" + "x".repeat(150_000)).awaitAcknowledged();
        }
        table.moveTo(elsewhere);
        table.produce("away=1").awaitAcknowledged();
        cluster.nodes().forEach(node -> node.fillDisk(1_200_000));
        cluster.runFor(ofMillis(1000));

        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "10"),
                List.of()));
        cluster.runFor(ofMillis(5 * PERIOD_MILLIS));

        assertThat(read(restore(), table).stream().map(text -> text.substring(0, text.indexOf('='))))
                .containsAll(IntStream.range(0, 12).mapToObj(key -> "key" + key).toList());
    }

    @Test
    void aLateTableKeepsTheKeysThatItsFirstCleaningHasTakenFromAnEarlierPiece() {
        SimulatedPartition table = cluster.createPartition("bank.table");
        int home = table.journal();
        fill(table, 1000);
        table.moveTo(orders.journal());
        table.moveTo(home);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.delayBucket(ofMillis(70), ofMillis(80));
        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "500"),
                List.of()));

        for (int step = 0; step < 6; step++) {
            cluster.runFor(ofMillis(PERIOD_MILLIS / 2));
            // It warns that the topic's settings have changed.
            Remains remains = Remains.of(cluster);
            var restored =
                    remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll);
            assertThat(read(restored, table).size()).isEqualTo(1000);
        }
    }

    @Test
    void aTableWhoseTieredMessagesARebuiltMapLacksStaysInTheBackupsUntilItIsCopied() {
        SimulatedPartition table = cluster.createPartition("bank.table");
        fill(table, 600);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.administer(new AdminCommand.ConfigureTopic(
                table.topic().number(),
                Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"),
                List.of()));
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        cluster.createPartition("bank.later");
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        Tiers tiers = cluster.bucketWatch()
                .stateAt(table.leader(), table.route().journal())
                .machine(Tiers.TYPE);

        cluster.delayBucket(ofMillis(70), ofMillis(80));
        cluster.bucketWatch().spoil(tiers.map().runs().getFirst().object().key(), false);
        cluster.runUntil(() -> tiers.rebuiltPosition() > 0, ofMillis(100 * PERIOD_MILLIS));

        for (int step = 0; step < 4; step++) {
            cluster.runFor(ofMillis(PERIOD_MILLIS));
            assertThat(read(restore(), table)).hasSize(600);
        }
    }

    @Test
    void aCopyThatTheBucketLosesIsMadeAgainEvenInAnIdleCluster() {
        SimulatedPartition table = table("min.compaction.lag.ms", 3_600_000);
        fill(table, 6);
        cluster.runFor(ofMillis(10 * PERIOD_MILLIS));
        cluster.bucketWatch().objectsHolding("key3=").forEach(cluster.bucket().objects()::remove);

        cluster.runFor(ofMillis(13 * PERIOD_MILLIS));

        assertThat(read(restore(), table)).hasSize(6);
    }

    @Test
    void verificationNamesADamagedCopyAndHasItMadeAgain() {
        SimulatedPartition table = table("min.compaction.lag.ms", 3_600_000);
        fill(table, 6);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        requireNonNull(cluster.bucket()
                .objects()
                .get(cluster.bucketWatch().objectsHolding("key3=").getFirst()))[200] ^= 1;

        assertThat(verify()).singleElement().asString().contains("their backup is lost");

        cluster.runFor(ofMillis(PERIOD_MILLIS));
        assertThat(verify()).isEmpty();
        assertThat(read(restore(), table)).hasSize(6);
    }

    @Test
    void verificationNamesLostBackupsAndHasThemMadeAgain() {
        orders.fill(3);
        cluster.runFor(ofMillis(5 * PERIOD_MILLIS));
        cluster.bucket().objects().keySet().removeIf(key -> key.startsWith("backup/"));

        assertThat(cluster.topology().journals().stream().flatMap(row -> Remains.verify(cluster, row.id()).stream()))
                .hasSize(cluster.topology().journals().size() + 1)
                .allMatch(TierVerifier.Fault::isOfBackup);

        cluster.runFor(ofMillis(PERIOD_MILLIS));
        assertThat(verify()).isEmpty();
        assertThat(read(restore(), orders)).hasSize(3);
    }

    @Test
    void backupsThatTheBucketLosesAreMadeAgainEvenInAnIdleCluster() {
        orders.fill(3);
        cluster.runFor(ofMillis(10 * PERIOD_MILLIS));
        cluster.bucket().objects().keySet().removeIf(key -> key.startsWith("backup/"));

        cluster.runFor(ofMillis(13 * PERIOD_MILLIS));

        assertThat(read(restore(), orders)).hasSize(3);
    }

    @Test
    void aKeyThatCannotBeDeletedIsReportedUntilItGoesAndHoldsUpNoErasure() {
        orders.produce("a secret").awaitAcknowledged();
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        Set<String> held = new HashSet<>(cluster.bucket().objects().keySet());
        cluster.bucketWatch().objectsHolding("a secret").forEach(held::remove);
        cluster.bucket().protect(held::contains);
        SimulatedNode leader = orders.leader();
        cluster.administer(new AdminCommand.DeleteTopic(orders.topic().number()));

        cluster.runFor(ofMillis(288 * PERIOD_MILLIS));

        assertThat(cluster.bucketWatch().objectsHolding("a secret")).isEmpty();
        assertThat(leader.broker().status().warnings()).anyMatch(warning -> warning.contains("can't erase"));
        cluster.bucket().protect(_ -> false);
        cluster.runFor(ofMillis(5 * PERIOD_MILLIS));
        assertThat(leader.broker().status().warnings()).isEmpty();
    }

    private List<TierVerifier.Fault> verify() {
        return Remains.verify(cluster, orders.journal());
    }
}

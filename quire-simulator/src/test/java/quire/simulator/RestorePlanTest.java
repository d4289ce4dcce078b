package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.tiering.backup.FirstVersionBackups;
import quire.feature.tiering.backup.Restore;
import quire.feature.tiering.backup.RestorePlan;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.spi.BucketSettings;

/** A restore has every message from before the time that it states, or says beforehand what it would lack and changes nothing. */
class RestorePlanTest extends RestoreStory {
    private static Remains remainsAtVersion(int version, SimulatedCluster old) {
        if (version == 1) {
            FirstVersionBackups.rewrite(old.bucket().objects(), old.node(0).bucketKey);
        }
        return Remains.of(old);
    }

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoreAmidDeletionsCleaningsMovesRestartsAndWrongClocksHasAllThatItStatesOrNamesTheRest(int seed) {
        var random = new SplittableRandom(seed);
        SimulatedCluster old = start(seed);
        List<SimulatedPartition> live = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            live.add(old.createPartition("shop.orders" + i));
            live.addAll(old.createTopic("shop.table" + i, 1, COMPACTED));
        }
        writeFor(3 * PERIOD_MILLIS, live.toArray(SimulatedPartition[]::new));
        long beganMillis = old.wallMillis();
        for (int steps = random.nextInt(50, 200); steps > 0; steps--) {
            SimulatedPartition partition = live.get(random.nextInt(live.size()));
            write(partition);
            switch (random.nextInt(100)) {
                case 0 -> {
                    if (live.size() > 2 && live.remove(partition)) {
                        deleteTopic(partition);
                    }
                }
                case 1, 2 -> deleteRecords(partition, random.nextLong(partition.history.nextOffset() + 1));
                case 3, 4, 5, 6, 7, 8 ->
                    partition.requestMove(
                            random.nextInt(old.topology().journals().size()));
                case 9, 10 -> {
                    old.node(random.nextInt(3)).kill();
                    old.runFor(ofMillis(random.nextInt(2000)));
                    old.healAndSettle();
                }
                case 11, 12, 13 ->
                    old.node(random.nextInt(3)).clockAheadMillis = random.nextLong(-PERIOD_MILLIS, 10 * PERIOD_MILLIS);
                default -> old.runFor(ofMillis(random.nextInt(300)));
            }
        }
        OptionalLong asOf = random.nextInt(3) == 0
                ? OptionalLong.of(random.nextLong(beganMillis, old.wallMillis()))
                : OptionalLong.empty();
        Remains remains = Remains.of(old);
        SimulatedCluster fresh = remains.successor(-seed);

        Remains.Restored restored;
        try {
            restored = remains.restore(fresh, asOf, false, BackupWorkload::keepingAll);
            assertThat(restored.missing()).isEmpty();
        } catch (IllegalStateException refusal) {
            assertThat(refusal).hasMessageContaining("nothing has been changed");
            assertThat(fresh.topology().journals()).isEmpty();
            restored = remains.restore(fresh, asOf, true, BackupWorkload::keepingAll);
            // Backups that are chosen by wrong clocks may also miss a moved table between them.
            assertThat(restored.missing())
                    .isNotEmpty()
                    .allMatch(line -> (asOf.isPresent() && line.contains("table"))
                            || deletions.stream()
                                    .anyMatch(deletion -> line.startsWith(
                                            deletion.partition().topic().name() + ":")));
        }

        assertThat(restored.completeMillis()).isGreaterThan(beganMillis - 4 * PERIOD_MILLIS);
        assertComplete(restored);
    }

    @ParameterizedTest
    @ValueSource(strings = {"topic", "records", "retention.ms", "retention.bytes"})
    void aMistakeAfterTheStatedTimeIsNamedAndARestoreAsOfThatTimeUndoesIt(String mistake) {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        SimulatedPartition other = old.createPartition("shop.other");
        writeFor(3 * PERIOD_MILLIS, orders, other);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        switch (mistake) {
            case "topic" -> deleteTopic(orders);
            case "records" -> deleteRecords(orders, 10);
            default ->
                old.administer(
                        new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(mistake, "1000"), List.of()));
        }
        writeFor(2 * PERIOD_MILLIS, other);

        assertThatThrownBy(() -> restore(old, OptionalLong.empty())).hasMessageContaining("may be missing");
        Remains remains = Remains.of(old);
        Remains.Restored lacking =
                remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll);
        assertThat(lacking.missing()).singleElement().asString().startsWith("shop.orders:");
        assertComplete(restore(old, OptionalLong.of(lacking.completeMillis())));
    }

    @ParameterizedTest
    @CsvSource({"1, delete", "2, delete", "1, 'compact,delete'", "2, 'compact,delete'"})
    void deletedRecordsAreNotTakenForThoseThatASizeLimitLetGo(int version, String policy) {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createTopic(
                        "shop.orders", 1, Map.of("cleanup.policy", policy, "retention.bytes", "1000000"))
                .getFirst();
        SimulatedPartition full = old.createTopic("shop.full", 1, Map.of("retention.bytes", "8000"))
                .getFirst();
        // So that each backup comes between two uploads.
        old.runFor(ofMillis(PERIOD_MILLIS / 2));
        writeFor(5 * PERIOD_MILLIS, orders, full);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        deleteRecords(orders, 10);
        writeFor(2 * PERIOD_MILLIS, full);

        Remains remains = remainsAtVersion(version, old);
        List<String> missing = remains.restore(
                        remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll)
                .missing();
        assertThat(missing).first().asString().startsWith(version == 1 ? "any topic:" : "shop.orders:");
        assertThat(missing).element(version == 1 ? 1 : 0).asString().startsWith("shop.orders:");
        // The first version's backups don't show that the other topic was at its limit.
        assertThat(missing.stream().skip(version == 1 ? 2 : 1))
                .hasSize(version == 1 ? 1 : 0)
                .allMatch(line -> line.startsWith("shop.full:") && line.contains("its size limit or a deletion"));
    }

    @Test
    void aDeletionInAnIdlePartitionIsNamedThoughABusyOneInItsJournalIsAtTheSizeLimit() {
        SimulatedCluster old = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(500, PERIOD_MILLIS, 1 << 20, 2 << 10, 1 << 20, 600_000))
                .start();
        List<SimulatedPartition> orders = old.createTopic("shop.orders", 2, Map.of("retention.bytes", "30000"));
        SimulatedPartition idle = orders.getFirst();
        SimulatedPartition busy = orders.getLast();
        if (busy.journal() != idle.journal()) {
            busy.moveTo(idle.journal());
        }
        while (idle.history.retainedBytes() < 29_000) {
            writeFor(100, idle);
        }
        writeFor(3 * PERIOD_MILLIS, busy);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        writeFor(PERIOD_MILLIS, busy);
        deleteRecords(idle, 1);
        writeFor(2 * PERIOD_MILLIS, busy);

        assertThatThrownBy(() -> restore(old, OptionalLong.empty())).hasMessageContaining("may be missing");
    }

    @Test
    void backupsOfJournalsThatLostMetadataHadMadeAreNotRestored() {
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(4).pool(1, 1).bucket(SETTINGS).start();
        cluster.node(3).kill();
        cluster.runFor(ofSeconds(10));
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        writeFor(PERIOD_MILLIS, orders);
        int journals = cluster.topology().journals().size();
        Runnable rollBack = cluster.backUpControllers();
        cluster.node(3).start();
        cluster.runUntil(() -> cluster.topology().journals().size() > journals, ofSeconds(120));
        writeFor(3 * PERIOD_MILLIS, orders);
        cluster.node(3).kill();
        rollBack.run();
        cluster.acceptLossInQuorum();
        cluster.heal();
        cluster.node(3).kill();
        cluster.runFor(ofSeconds(20));
        cluster.node(3).declareLost();
        cluster.runUntil(orders::isServed, ofSeconds(60));
        writeFor(5 * PERIOD_MILLIS, orders);

        Remains.Restored restored = restore(cluster, OptionalLong.empty());

        assertThat(restored.completeMillis()).isGreaterThan(cluster.wallMillis() - 2 * PERIOD_MILLIS);
        assertComplete(restored);
    }

    @Test
    void aTransactionsBatchThatWasTrimmedBetweenTwoJournalsBackupsCanBeRead() {
        SimulatedCluster cluster = start(1);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        int target = cluster.createPartition("shop.other").journal();
        var till =
                new TransactionalProducer(cluster, "shop.till", TransactionalProducer.Protocol.KIP_890, ofSeconds(30));
        cluster.await(till.init());
        cluster.await(till.write(orders, "paid", 3));
        cluster.await(till.end(true));
        cluster.runFor(ofSeconds(1));
        orders.moveTo(target);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        Remains before = Remains.of(cluster);
        deleteRecords(orders, 1);
        cluster.runFor(ofMillis(3 * PERIOD_MILLIS));
        Remains remains = Remains.of(cluster);
        remains.objects()
                .keySet()
                .removeIf(key ->
                        key.contains("/" + target + "/") && !before.objects().containsKey(key));

        SimulatedCluster restored = remains.restore(
                        remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll)
                .cluster();

        assertThat(Remains.readAll(restored.partition(orders.id()))).containsKeys(1L, 2L);
    }

    @Test
    void aRestoreThatIsRunAgainAfterItsLastStepSaysThatItIsDone() {
        SimulatedCluster cluster = start(1);
        writeFor(3 * PERIOD_MILLIS, cluster.createPartition("shop.orders"));
        Remains remains = Remains.of(cluster);
        Remains.Restored restored = remains.restore(-1, OptionalLong.empty(), BackupWorkload::keepingAll);

        assertThatThrownBy(
                        remains.begin(restored.cluster(), OptionalLong.empty(), false, BackupWorkload::keepingAll)::run)
                .hasMessageContaining("has already been restored")
                .hasMessageContaining(
                        Instant.ofEpochSecond(restored.completeMillis() / 1000).toString());
    }

    @Test
    void aTopicThatIsDeletedBeforeAnyManifestHasItIsNamed() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        old.runFor(ofMillis(3 * PERIOD_MILLIS));
        old.bucket().refuse(key -> key.startsWith("backup/") && !key.contains("/catalog/"));
        writeFor(2 * PERIOD_MILLIS, orders);
        old.bucket().refuse(key -> key.startsWith("backup/"));
        deleteTopic(orders);
        old.runFor(ofMillis(PERIOD_MILLIS));
        old.bucket().refuse(key -> key.contains("/catalog/"));
        old.runFor(ofMillis(PERIOD_MILLIS));

        assertThatThrownBy(() -> restore(old, OptionalLong.empty())).hasMessageContaining("may be missing");
    }

    @Test
    void aTopicThatIsMadeAndDeletedBetweenTwoBackupsIsNamed() {
        SimulatedCluster old = withAShortLivedTopic(false);

        assertThatThrownBy(() -> restore(old, OptionalLong.empty())).hasMessageContaining("may be missing");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, true"})
    void noRestoreVouchesForAShortLivedTopicWhoseDeletionNoManifestLists(int version, boolean restarts) {
        Remains remains = remainsAtVersion(version, withAShortLivedTopic(restarts));

        assertComplete(remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll));
    }

    @Test
    void aSmallDeletionJustShortOfTheSizeLimitIsNamedThoughItsLeaderHasRestartedSince() {
        assertASmallDeletionIsNamed(2);
    }

    @Test
    void aSmallDeletionJustShortOfTheSizeLimitIsNamedInBackupsOfTheFirstVersion() {
        assertASmallDeletionIsNamed(1);
    }

    private void assertASmallDeletionIsNamed(int version) {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createTopic("shop.orders", 1, Map.of("retention.bytes", "30000"))
                .getFirst();
        writeFor(2 * PERIOD_MILLIS, orders);
        old.bucket().refuse(key -> key.startsWith("backup/"));
        while (orders.history.retainedBytes() < 25_000) {
            writeFor(100, orders);
        }
        deleteRecords(orders, 5);
        restartOnceItHasCheckpointed(orders.leader(), old);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        old.runFor(ofMillis(3 * PERIOD_MILLIS));

        Remains remains = remainsAtVersion(version, old);
        assertThat(remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll)
                        .missing())
                .hasSize(version == 1 ? 2 : 1)
                .last()
                .asString()
                .startsWith("shop.orders:");
    }

    /** Any sooner, it would apply the last entries again, and so remember them. */
    private static void restartOnceItHasCheckpointed(SimulatedNode node, SimulatedCluster cluster) {
        cluster.runFor(ofSeconds(10));
        node.restart();
        cluster.runFor(ofSeconds(5));
        cluster.awaitPreferredLeaders();
    }

    private SimulatedCluster withAShortLivedTopic(boolean restarts) {
        SimulatedCluster old = start(1);
        SimulatedPartition other = old.createPartition("shop.other");
        writeFor(2 * PERIOD_MILLIS, other);
        old.bucket().refuse(key -> key.startsWith("backup/"));
        SimulatedPartition brief = old.createPartition("shop.brief");
        writeFor(2 * PERIOD_MILLIS, brief, other);
        old.bucket().refuse(_ -> true);
        writeFor(PERIOD_MILLIS, other);
        SimulatedNode itsLeader = brief.leader();
        deleteTopic(brief);
        writeFor(PERIOD_MILLIS, other);
        if (restarts) {
            old.bucket().refuse(key -> !key.matches("(nodes|owner|heir)/.*"));
            restartOnceItHasCheckpointed(itsLeader, old);
        }
        old.bucket().refuse(key -> !key.startsWith("backup/"));
        writeFor(PERIOD_MILLIS, other);
        return old;
    }

    @Test
    void expiryCleaningAndEarlierDeletionsAreNoReasonToRefuseARestore() {
        SimulatedCluster old = start(1);
        SimulatedPartition[] partitions = {
            old.createTopic("shop.aged", 1, Map.of("retention.ms", "12000")).getFirst(),
            old.createTopic("shop.sized", 1, Map.of("retention.bytes", "8000")).getFirst(),
            old.createTopic("shop.brief", 1, Map.of("retention.ms", "400")).getFirst(),
            old.createTopic("shop.table", 1, COMPACTED).getFirst(),
            old.createPartition("shop.orders")
        };
        SimulatedPartition gone = old.createPartition("shop.gone");
        write(gone);
        writeFor(5 * PERIOD_MILLIS, partitions);
        deleteTopic(gone);
        deleteRecords(partitions[4], 10);
        writeFor(2 * PERIOD_MILLIS + 500, partitions);

        for (int i = 0; i < 4; i++) {
            assertThat(restore(old, OptionalLong.empty()).missing()).isEmpty();
            writeFor(PERIOD_MILLIS / 4, partitions);
        }
    }

    @Test
    void aRestoreThatWouldLeaveAJournalEmptyIsRefusedUnlessThatIsAccepted() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        writeFor(4 * PERIOD_MILLIS, orders);
        long asOfMillis = old.wallMillis();
        old.runFor(ofMillis(500));
        old.bucket()
                .objects()
                .keySet()
                .removeIf(key -> key.startsWith("backup/") && key.contains("/" + orders.journal() + "/"));
        writeFor(2 * PERIOD_MILLIS, orders);
        Remains remains = Remains.of(old);
        SimulatedCluster fresh = remains.successor(-1);

        assertThatThrownBy(() -> remains.restore(fresh, OptionalLong.of(asOfMillis), false, UnaryOperator.identity()))
                .hasMessageContaining("nothing has been changed");
        assertThat(remains.restore(fresh, OptionalLong.of(asOfMillis), true, UnaryOperator.identity())
                        .missing())
                .singleElement()
                .asString()
                .contains("journal " + orders.journal(), "its oldest is from", "shop.orders");
    }

    @Test
    void aRestoreThatNeedsALostObjectIsRefused() {
        SimulatedCluster old = start(1);
        writeFor(4 * PERIOD_MILLIS, old.createPartition("shop.orders"));
        old.bucketWatch().objectsHolding("shop.orders-0 0").forEach(old.bucket().objects()::remove);

        assertThatThrownBy(() -> restore(old, OptionalLong.empty())).hasMessageContaining("may be missing");
    }

    @Test
    void theLatestBackupsOfANodeWhoseClockIsAheadAreRestoredAndTheStatedTimeIsTrue() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        writeFor(PERIOD_MILLIS, orders);
        orders.leader().clockAheadMillis = 20 * PERIOD_MILLIS;
        writeFor(10 * PERIOD_MILLIS + 1500, orders);

        Remains.Restored restored = restore(old, OptionalLong.empty());

        assertThat(old.wallMillis() - restored.completeMillis()).isBetween(0L, 2 * PERIOD_MILLIS + 500);
        assertComplete(restored);
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 0, 20})
    void backupsOfTheFirstVersionAreRestoredOnlyWithoutAStatedTime(int periodsAhead) {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        for (SimulatedNode node : old.nodes()) {
            node.readsBucketsClock = false;
            node.clockAheadMillis = periodsAhead * PERIOD_MILLIS;
        }
        writeFor(10 * PERIOD_MILLIS, orders);
        old.runFor(ofMillis(3 * PERIOD_MILLIS));
        Remains remains = remainsAtVersion(1, old);
        SimulatedCluster fresh = remains.successor(-1);
        fresh.runFor(ofMillis(25 * PERIOD_MILLIS));

        Restore refused = remains.begin(fresh, OptionalLong.empty(), false, UnaryOperator.identity());
        assertThatThrownBy(refused::run).hasMessageStartingWith("messages may be missing");
        assertThat(refused.plan()).extracting(RestorePlan::statedTime).isEqualTo(Optional.empty());

        Remains.Restored restored = remains.restore(fresh, OptionalLong.empty(), true, BackupWorkload::keepingAll);
        assertThat(restored.missing()).singleElement().asString().startsWith("any topic:");
        assertComplete(new Remains.Restored(fresh, Long.MAX_VALUE, List.of()));
    }

    @Test
    void aCatalogOfTheFirstVersionDoesNotVouchForATopicThatItLacks() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        for (SimulatedNode node : old.nodes()) {
            node.readsBucketsClock = false;
            node.clockAheadMillis = 20 * PERIOD_MILLIS;
        }
        writeFor(3 * PERIOD_MILLIS, orders);
        old.bucket().refuse(_ -> true);
        old.runFor(ofSeconds(1));
        FirstVersionBackups.rewrite(old.bucket().objects(), old.node(0).bucketKey);
        old.nodes().forEach(node -> node.readsBucketsClock = true);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        writeFor(8 * PERIOD_MILLIS, orders, old.createPartition("shop.young"));
        Remains remains = Remains.of(old);
        SimulatedCluster fresh = remains.successor(-1);
        fresh.runFor(ofMillis(25 * PERIOD_MILLIS));

        assertThatThrownBy(remains.begin(fresh, OptionalLong.empty(), false, UnaryOperator.identity())::run)
                .hasMessageStartingWith("messages may be missing");
    }

    @Test
    void aCatalogWithManyRowsAndOneOfTheLargestIsRestored() {
        SimulatedCluster old = start(1);
        List<AdminCommand> creations = IntStream.range(0, 3000)
                .<AdminCommand>mapToObj(
                        i -> new AdminCommand.CreateTopic("shop.orders" + i, i == 1000 ? 200_000 : 1, Map.of(), i + 1))
                .toList();
        assertThat(old.await(old.node(0).broker().administer(creations, 30_000)))
                .allMatch(AdminResult::isOk);
        old.runFor(ofMillis(2 * PERIOD_MILLIS));
        Remains remains = Remains.of(old);
        SimulatedCluster fresh = remains.successor(-1);

        remains.begin(fresh, OptionalLong.empty(), false, UnaryOperator.identity())
                .run();

        assertThat(fresh.consensus.committed().catalog().topics())
                .hasSize(3000)
                .anyMatch(topic -> topic.partitionCount() == 200_000);
    }

    @Test
    void aNodeWithAnotherKeyLeavesTheCatalogsBackupsToTheOthers() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        writeFor(PERIOD_MILLIS, orders);
        SimulatedNode odd = old.node(old.topology().journal(0).leader());
        odd.kill();
        odd.bucketKey = new byte[] {2};
        old.healAndSettle();
        old.awaitPreferredLeaders();
        writeFor(8 * PERIOD_MILLIS, orders);
        assertThat(old.topology().journal(0).leader()).isEqualTo(odd.id());

        assertThat(old.wallMillis() - restore(old, OptionalLong.empty()).completeMillis())
                .isLessThan(2 * PERIOD_MILLIS + 500);
    }

    @Test
    void aTopicThatKeepsLessThanTheDisksDoIsRestored() {
        SimulatedCluster old = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(60_000, PERIOD_MILLIS, 16 << 10, 2 << 10, 1 << 20, 600_000))
                .start();
        writeFor(
                4 * PERIOD_MILLIS,
                old.createTopic("shop.clicks", 1, Map.of("retention.ms", "60000"))
                        .getFirst());

        assertComplete(restore(old, OptionalLong.empty()));
    }

    @Test
    void aTopicThatIsAlwaysTrimmedBeforeItsUploadDoesNotHoldTheStatedTimeBack() {
        SimulatedCluster old = start(1);
        writeFor(
                10 * PERIOD_MILLIS,
                old.createTopic("shop.clicks", 1, Map.of("retention.bytes", "300"))
                        .getFirst());

        assertThat(old.wallMillis() - restore(old, OptionalLong.empty()).completeMillis())
                .isLessThan(2 * PERIOD_MILLIS + 500);
    }

    @Test
    void aNewClusterWhoseClockIsFarBehindTakesNoEarlierDeletionForALaterOne() {
        SimulatedCluster old = start(1);
        SimulatedPartition orders = old.createPartition("shop.orders");
        writeFor(2 * PERIOD_MILLIS, orders);
        deleteRecords(orders, 10);
        writeFor(3 * PERIOD_MILLIS, orders);
        Remains remains = Remains.of(old);
        SimulatedCluster fresh = remains.successor(-1);
        fresh.setWallClock(Instant.parse("2026-06-01T00:00:00Z"));

        assertThat(remains.restore(fresh, OptionalLong.empty(), false, UnaryOperator.identity())
                        .missing())
                .isEmpty();
    }

    @Test
    void tenantsAreBackedUpBeforeThereIsAnyTopic() {
        SimulatedCluster old = start(1);
        assertThat(old.administer(new TenantCommand.Create(Tenant.unlisted("acme"), 1))
                        .isOk())
                .isTrue();
        old.runFor(ofMillis(PERIOD_MILLIS));

        SimulatedCluster restored = Remains.of(old)
                .restore(-1, OptionalLong.empty(), UnaryOperator.identity())
                .cluster();

        assertThat(restored.consensus.committed().catalog().tenants().named("acme"))
                .isNotNull();
        assertThat(restored.createPartition("acme.orders").fill(1)).hasSize(1);
    }
}

package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.OffsetRange;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

class DamageTest {
    private final Workload workload = new Workload(3);
    private final ModelledJournal journal = workload.journals.getFirst();

    DamageTest() throws IOException {}

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("quire.storage.logstore.CrashTest#seeds")
    void whateverIsDamagedTheStoreStartsNeverLiesAndIsMendedWithoutBeingRead(long seed) throws IOException {
        Workload random = new Workload(seed);
        for (int life = 0; life < 2; life++) {
            random.run(100 + random.random.nextInt(500));
            boolean isStopped = random.random.nextBoolean();
            SimulatedDisk disk = isStopped ? random.disk().copy() : random.disk();
            for (int blows = 1 + random.random.nextInt(3); blows > 0; blows--) {
                disk.damageAtRandom(random.random);
            }
            if (!isStopped) {
                readWhatCanBeRead(random);
            }
            random.reopen(disk.copy(), false);
            readWhatCanBeRead(random);

            for (int pass = 0; pass < 2; pass++) {
                random.mendReportedDamage();
            }

            assertThat(random.running().failures).isEmpty();
            random.checkEverything();
            assertThat(new StoreInspector(random.disk()).verify().problems()).isEmpty();
        }
    }

    private static void readWhatCanBeRead(Workload random) {
        for (ModelledJournal modelled : random.journals) {
            ReadChecker checker = modelled.checker();
            for (int i = 0; i < 3; i++) {
                try {
                    checker.checkAtRandom(modelled.somePartition(modelled.history()), random.random);
                } catch (IOException refusedRatherThanWrong) {
                    assertThat(refusedRatherThanWrong).hasMessageMatching(".*(mended|damaged).*");
                }
            }
        }
    }

    private void produce(int batches) {
        for (int i = 0; i < batches; i++) {
            journal.produce(i % 3, 440);
            workload.running().drain();
        }
        workload.running().runFor(6_000);
        journal.notePromises();
    }

    @Test
    void aReadStopsBeforeAFlippedBitAndReportsItUntilACopyMendsIt() throws IOException {
        produce(90);
        workload.disk().flipBit(workload.files(".log").get(1), 3000);
        workload.running().damage.clear();

        assertThatThrownBy(workload::checkEverything).isInstanceOf(IOException.class);
        workload.running().drain();
        OffsetRange reported = workload.running().damage.getFirst().range();
        var whole = new OffsetRange(reported.partitionId(), 0, Long.MAX_VALUE);
        assertThat(journal.replica().read(whole, 1 << 20).getLast().endOffset()).isEqualTo(reported.from());

        journal.mend(reported);
        workload.checkEverything();
    }

    @Test
    void anInspectionNamesADamagedTableOfContents() throws IOException {
        produce(90);
        assertThat(new StoreInspector(workload.disk()).verify().damagedTables()).isEmpty();

        String table = workload.files(".contents").getFirst();
        workload.disk().flipBit(table, 10);

        assertThat(new StoreInspector(workload.disk()).verify().damagedTables()).containsExactly(table);
    }

    @Test
    void theScrubFindsDamageThatNobodyReads() throws IOException {
        produce(90);
        workload.disk().flipBit(workload.files(".log").get(1), 3000);

        workload.running().runFor(120_000);

        assertThat(workload.running().damage).isNotEmpty();
    }

    @Test
    void unreadableSectorsAreMendedLikeAnyOtherDamage() throws IOException {
        produce(90);
        String segment = workload.files(".log").get(1);
        workload.disk().breakSector(segment, 3000);
        workload.disk().breakSector(workload.files(".index").getFirst(), 10);

        workload.running().runFor(120_000);
        workload.mendReportedDamage();

        assertThat(workload.running().failures).isEmpty();
        assertThat(workload.files(".log")).doesNotContain(segment);
        workload.crashAndCheck();
    }

    @ParameterizedTest(name = "its table of contents is lost: {0}")
    @ValueSource(booleans = {false, true})
    void aDamagedFileStaysUntilItIsMendedAndARestartRemembersWhy(boolean losesTable) throws IOException {
        produce(90);
        String segment = workload.files(".log").get(1);
        workload.disk().flipBit(segment, 3000);
        if (losesTable) {
            workload.disk().delete(segment + ".contents");
        }
        workload.running().runFor(120_000);
        assertThat(workload.disk().list()).containsKeys(segment, segment + ".damaged");

        workload.reopen(workload.disk().copy(), true);
        workload.running().runFor(2_000);
        assertThat(workload.running().damage.stream().distinct()).hasSize(1);

        workload.mendReportedDamage();
        assertThat(workload.disk().list().keySet()).noneMatch(name -> name.startsWith(segment));
        workload.crashAndCheck();
    }

    @Test
    void aLostIndexIsRebuiltWithoutHelpFromOtherReplicas() throws IOException {
        workload.produceMix(400);
        workload.settle();
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        for (String suffix : List.of(".index", ".contents")) {
            for (String name : workload.files(suffix)) {
                disk.delete(name);
            }
        }

        workload.reopen(disk, true);
        workload.running().runFor(100);

        workload.checkEverything();
        assertThat(workload.running().damage).isEmpty();
        assertThat(workload.store().diskId()).isEqualTo(diskId);
    }

    @Test
    void eitherCopyOfTheCheckpointIsEnough() throws IOException {
        workload.produceMix(200);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        disk.flipBit(workload.files("a.checkpoint").getLast(), 20);

        workload.reopen(disk, true);

        workload.checkEverything();
        assertThat(workload.store().diskId()).isEqualTo(diskId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRunningStoreReplacesDamagedCheckpointsBeforeARestartNeedsThem(boolean isIdle) throws IOException {
        workload.produceMix(400);
        workload.settle();
        long diskId = workload.store().diskId();
        workload.disk().flipBit(workload.files("a.checkpoint").getLast(), 20);
        workload.disk().flipBit(workload.files("b.checkpoint").getLast(), 30);

        if (isIdle) {
            workload.running().runFor(30_000);
        } else {
            produce(1);
        }

        workload.crashAndCheck();
        assertThat(workload.store().diskId()).isEqualTo(diskId);
    }

    @Test
    void withNoCheckpointLeftItStartsEmptyUnderANewIdAndKeepsTheFiles() throws IOException {
        workload.store().joinCluster(77);
        workload.produceMix(400);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        for (String name : workload.files(".checkpoint")) {
            disk.truncate(name, 5);
        }

        workload.reopen(disk, false);

        assertThat(journal.replica().end()).isZero();
        assertThat(workload.store().diskId()).isNotEqualTo(diskId);
        assertThat(workload.store().clusterId()).isEqualTo(77);
        assertThat(workload.files(".sorted")).isNotEmpty().allMatch(name -> name.startsWith("set-aside-"));
    }

    @Test
    void damageToTheVeryLastFlushedEntryIsNotTakenForATornWrite() throws IOException {
        journal.produce(0, 440);
        workload.running().runFor(300);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        disk.flipBit(workload.files(".log").getFirst(), 400);

        workload.reopen(disk, false);

        assertThat(journal.replica().end()).isZero();
        assertThat(workload.store().diskId()).isNotEqualTo(diskId);
    }

    @Test
    void aMissingSegmentChangesTheDiskIdOnceAndItsBatchesAreReported() throws IOException {
        produce(90);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        disk.delete(workload.files(".log").get(1));

        workload.reopen(disk, true);
        assertThat(workload.store().diskId()).isNotEqualTo(diskId);
        workload.mendReportedDamage();

        workload.crashAndCheck();
    }

    @Test
    void anotherNodesDiskIsRefused() {
        assertThatThrownBy(() -> new RunningStore(workload.disk().copy(), StoreConfig.tiny(2), workload.random))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("belongs to node 1, not node 2");
    }

    @Test
    void aFailedFlushIsReportedOnceAndNothingIsFlushedAfterIt() {
        produce(3);
        workload.disk().failAfter(1);
        journal.produce(0, 100);
        workload.running().drain();

        workload.disk().failAfter(1_000_000);
        journal.produce(0, 100);
        workload.running().runFor(1_000);

        assertThat(workload.running().failures).hasSize(1);
        assertThat(journal.replica().flushedEnd()).isEqualTo(3);
    }
}

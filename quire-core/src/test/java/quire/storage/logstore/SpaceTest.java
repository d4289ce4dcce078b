package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quire.model.OffsetRange;
import quire.model.entry.Entry;
import quire.partition.JournalState;
import quire.storage.Store.Space;
import quire.storage.StoreConfig;
import quire.storage.StoreStats;
import quire.storage.disk.SimulatedDisk;

class SpaceTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 32 << 10, 32 << 10, 16 << 10, 4 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);

    private final Workload workload = new Workload(5, CONFIG);
    private final ModelledJournal journal = workload.journals.getFirst();

    SpaceTest() throws IOException {}

    @Test
    void sparseMessagesDoNotPinTheHotOnesAroundThem() throws IOException {
        workload.produceMix(10_000);

        StoreStats stats = workload.store().stats();
        assertThat(workload.disk().usedBytes()).isLessThan(workload.retainedBytes() * 3 / 2 + 8 * 32 * 1024);
        assertThat(stats.rewrittenBytes()).isPositive().isLessThan(stats.logBytes() / 5);
        assertThat(workload.disk().list()).hasSizeLessThan(100);
        workload.checkEverything();
    }

    @Test
    void anIdleStoreWritesNothingAndLooksForWorkOnlyOnceASecondButSeesItsDiskFill() {
        fill(1000);
        RunningStore running = workload.running();
        running.runFor(30_000);
        long changes = workload.disk().changes();

        int busyTicks = 0;
        for (int tick = 0; tick < 100; tick++) {
            running.tick();
            busyTicks += running.step() ? 1 : 0;
            running.drain();
        }
        assertThat(busyTicks).isEqualTo(10);
        assertThat(workload.disk().changes()).isEqualTo(changes);

        workload.disk().setCapacity(workload.disk().usedBytes());
        running.runFor(1_000);
        assertThat(workload.store().space()).isEqualTo(Space.FULL);
    }

    @Test
    void sortedFilesThatHaveLongSkippedTheirSurveysAreFreedByASingleTrim() throws IOException {
        for (int i = 0; i < 2000; i++) {
            journal.produce(i % 5 == 0 ? 1 : 0, 440);
            workload.running().drain();
        }
        journal.expire(0, 0);
        workload.settle();
        assertThat(workload.files(".sorted")).isNotEmpty();
        for (int round = 0; round < 10; round++) {
            for (int i = 0; i < 100; i++) {
                journal.produce(round == 0 ? 2 : 0, 440);
                workload.running().drain();
            }
            journal.expire(0, 0);
            workload.settle();
        }

        journal.expire(1, 0);
        workload.settle();
        workload.settle();

        assertThat(workload.disk().usedBytes()).isLessThan(workload.retainedBytes() + 3 * CONFIG.segmentBytes());
        workload.checkEverything();
    }

    @Test
    void aDroppedReplicaFreesItsDataAndItsIndex() {
        fill(1000);
        workload.settle();

        journal.drop();
        workload.settle();

        assertThat(workload.disk().usedBytes()).isLessThan(32 << 10);
    }

    @Test
    void earlyTrimsFreeSpaceOutliveAPowerCutAndGoWhenTheirEntryArrives() throws IOException {
        for (int i = 0; i < 1000; i++) {
            journal.produce(0, 440);
            workload.running().drain();
        }
        JournalState later = JournalState.decode(journal.replica().state().encode());
        long start = later.nextOffset(0) - 10;
        later.apply(new Entry(
                later.position(),
                later.epoch(),
                later.timeMillis(),
                journal.history().trim(0, start)));

        journal.replica().trimEarly(later);
        workload.settle();
        workload.reopen(workload.disk().afterPowerCut(workload.random), true);

        assertThat(workload.disk().usedBytes()).isLessThan(64 << 10);
        assertThat(journal.replica().state().startOffset(0)).isZero();
        assertThat(journal.replica().startOffset(0)).isEqualTo(start);
        assertThat(new StoreInspector(workload.disk()).verify().problems()).isEmpty();

        journal.expire(0, 10);
        assertThat(journal.replica().earlyTrims()).isEmpty();
        workload.checkEverything();
    }

    @Test
    void theLastBatchesToDieAreFoundThoughOlderFilesHaveNothingToGive() throws IOException {
        for (int restart = 0; restart < 3; restart++) {
            journal.produce(1, 440);
            workload.settle();
            workload.reopen(workload.disk().copy(), true);
        }
        for (int i = 0; i < 12; i++) {
            journal.produce(0, 440);
        }
        workload.settle();
        String segment = workload.files(".log").getLast();

        journal.expire(0, 0);
        workload.settle();

        assertThat(workload.files(".log")).doesNotContain(segment);
    }

    @Test
    void anIdleStoreWritesNothing() {
        workload.produceMix(1000);
        workload.settle();
        workload.settle();
        long changes = workload.disk().changes();

        workload.running().runFor(600_000);

        assertThat(workload.disk().changes()).isEqualTo(changes);
    }

    @Test
    void aSparseBacklogIsReadWithoutItsHotNeighbours() throws IOException {
        for (int i = 0; i < 4000; i++) {
            journal.produce(i % 100 == 0 ? 1 : 0, 440);
            workload.running().runFor(i % 10 == 0 ? 100 : 0);
        }
        workload.reopen(workload.disk().copy(), true);

        assertThat(journal.replica().read(new OffsetRange(1, 0, Long.MAX_VALUE), 1 << 20))
                .hasSize(40);

        assertThat(workload.store().stats().readBytes()).isLessThan(3 * 40 * 500);
    }

    @Test
    void longLivedSegmentsAreSortedInTheEnd() throws IOException {
        fill(300);
        assertThat(workload.files(".sorted")).isEmpty();

        workload.running().runFor(CONFIG.sortAfterMillis() + 60_000);

        assertThat(workload.files(".log")).hasSize(1);
        workload.checkEverything();
    }

    @Test
    void aFillingDiskWarnsThenRefusesAndRecoversOnceDataExpires() throws IOException {
        workload.disk().setCapacity(1 << 20);
        fillWhile(Space.ENOUGH);
        assertThat(workload.store().space()).isEqualTo(Space.LOW);
        fillWhile(Space.LOW);
        assertThat(workload.store().space()).isEqualTo(Space.FULL);

        expireTheHotPartitionAndExpectRoom();
    }

    @Test
    void itDigsItselfOutWhenSomeoneElseTakesEveryLastByte() throws IOException {
        fill(1500);
        workload.disk().setCapacity(workload.disk().usedBytes());
        workload.running().runFor(100);
        assertThat(workload.store().space()).isEqualTo(Space.FULL);

        expireTheHotPartitionAndExpectRoom();
    }

    @Test
    void itStartsOnAFullDisk() throws IOException {
        fill(1500);
        SimulatedDisk disk = workload.disk().copy();
        disk.setCapacity(disk.usedBytes());

        workload.reopen(disk, true);

        assertThat(workload.store().space()).isEqualTo(Space.FULL);
        expireTheHotPartitionAndExpectRoom();
    }

    @Test
    void withEvenTheReserveGoneFlushesWaitWhileReadsGoOn() throws IOException {
        fill(100);
        workload.disk().setCapacity(0);
        fill(50);
        assertThat(journal.replica().flushedEnd()).isLessThan(150);
        assertThat(workload.store().isBacklogged()).isTrue();
        workload.checkEverything();

        workload.disk().setCapacity(1 << 30);
        workload.settle();

        assertThat(journal.replica().flushedEnd()).isEqualTo(150);
        assertThat(workload.store().space()).isEqualTo(Space.ENOUGH);
        workload.crashAndCheck();
    }

    @Test
    void copiesThatAreMadeToFreeSpaceDoNotMakeTheDiskFull() throws IOException {
        workload.disk().setCapacity(1 << 20);
        for (int i = 0; workload.store().headroom() > CONFIG.segmentBytes() / 2; i++) {
            journal.produce(i % 5 == 0 ? 0 : 1, 440);
            workload.running().runFor(100);
        }
        workload.settle();
        journal.expire(0, 0);

        for (int step = 0; step < 3000; step++) {
            workload.running().tick();
            workload.running().step();
            assertThat(workload.store().space()).isNotEqualTo(Space.FULL);
        }
        assertThat(workload.store().stats().rewrittenBytes()).isGreaterThan(CONFIG.segmentBytes());
    }

    @Test
    void aCapActsLikeASmallDisk() throws IOException {
        Workload capped = new Workload(5, CONFIG.withMaxBytes(400_000));
        while (capped.store().space() != Space.FULL) {
            capped.journals.getFirst().produce(0, 440);
            capped.running().runFor(100);
        }

        assertThat(capped.disk().usedBytes()).isBetween(300_000L, 400_000L);
    }

    private void expireTheHotPartitionAndExpectRoom() throws IOException {
        journal.expire(0, 0);
        workload.settle();

        assertThat(workload.running().failures).isEmpty();
        assertThat(workload.store().space()).isEqualTo(Space.ENOUGH);
        workload.crashAndCheck();
    }

    private void fillWhile(Space space) {
        while (workload.store().space() == space) {
            fill(10);
        }
    }

    /** Every segment gets some of a second partition, so none can simply be deleted when the first expires. */
    private void fill(int batches) {
        for (int i = 0; i < batches; i++) {
            journal.produce(i % 10 == 0 ? 1 : 0, 440);
            workload.running().runFor(i % 10 == 9 ? 100 : 0);
        }
    }
}

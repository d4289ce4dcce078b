package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.storage.Store.Space;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

class SegmentReuseTest {
    private static final int SEGMENT_BYTES = 128 << 10;
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 32 << 10, SEGMENT_BYTES, 64 << 10, 4 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);

    private final Workload workload = new Workload(5, CONFIG);
    private final ModelledJournal journal = workload.journals.getFirst();

    SegmentReuseTest() throws IOException {}

    @Test
    void aBusyLogWritesOverExpiredSegmentsAndGivesThemUpOnceItIsQuiet() throws IOException {
        leaveSpares();
        int spares = spares().size();

        beginSegment();

        assertThat(spares()).hasSize(spares - 1);
        assertThat(workload.disk().list().get(lastSegment())).isGreaterThanOrEqualTo(SEGMENT_BYTES);
        assertThat(workload.store().stats().usedBytes())
                .isGreaterThan(workload.disk().usedBytes() * 9 / 10);
        workload.settle();
        assertThat(spares()).isEmpty();
        workload.checkEverything();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatFallsQuietInAReusedFileGivesUpTheRestOfIt(boolean restarts) throws IOException {
        leaveSpares();
        beginSegment();
        produce(5);
        String reused = lastSegment();
        if (restarts) {
            workload.crashAndCheck();
        }

        workload.settle();

        assertThat(workload.disk().list().getOrDefault(reused, 0L)).isLessThan(SEGMENT_BYTES / 8);
        workload.crashAndCheck();
        produce(5);
        workload.crashAndCheck();
    }

    @Test
    void aPowerCutAtAnyStepOfReuseLosesNothingAndRevivesNothing() throws IOException {
        leaveSpares();
        for (int allowedChanges = 0; allowedChanges < 40; allowedChanges++) {
            if (spares().isEmpty()) {
                leaveSpares();
            }
            workload.disk().failAfter(allowedChanges);
            while (workload.running().failures.isEmpty()) {
                produce(1);
            }
            long diskId = workload.store().diskId();

            workload.reopen(workload.disk().afterPowerCut(workload.random), true);

            assertThat(workload.store().diskId()).isEqualTo(diskId);
            workload.checkEverything();
        }
    }

    @Test
    void damageInAReusedSegmentIsNotTakenForItsEnd() throws IOException {
        leaveSpares();
        beginSegment();
        produce(10);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        disk.flipBit(lastSegment(), 3000);

        workload.reopen(disk, false);

        assertThat(workload.store().diskId()).isNotEqualTo(diskId);
    }

    @Test
    void aWriteThatTheDeviceLostIsNoticedThoughItLeftAnEndBehind() throws IOException {
        leaveSpares();
        beginSegment();
        ByteBuffer before = workload.disk().read(lastSegment(), 0, 2048);
        produce(10);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().copy();
        disk.write(lastSegment(), 0, before);

        workload.reopen(disk, false);

        assertThat(workload.store().diskId()).isNotEqualTo(diskId);
    }

    @Test
    void nothingOfAnEarlierLifeOutlastsHalfAnHourOfABusyLog() throws IOException {
        leaveSpares();
        // As if each had ended in a large batch, which later lives don't reach.
        for (String spare : spares()) {
            workload.disk().write(spare, 2 * SEGMENT_BYTES, ByteBuffer.wrap(new byte[] {1}));
        }

        for (int seconds = 0; seconds < 33 * 60; seconds += 4) {
            produce(40);
            journal.expire(0, 1000);
            workload.running().runFor(3800);
            if (seconds == 20 * 60) {
                assertThat(workload.disk().list().values()).anyMatch(length -> length > 2 * SEGMENT_BYTES);
            }
        }

        assertThat(workload.disk().list().values()).noneMatch(length -> length > 2 * SEGMENT_BYTES);
        workload.crashAndCheck();
    }

    @Test
    void sparesGoAsSoonAsSpaceIsShort() {
        leaveSpares();
        workload.disk().setCapacity(workload.disk().usedBytes());

        workload.running().runFor(1000);

        assertThat(spares()).isEmpty();
        assertThat(workload.store().space()).isEqualTo(Space.ENOUGH);
    }

    /** Files rest between surveys, and their dead bytes were then taken to be in the open segment. A short one is never reused. */
    @Test
    void aFastLogOfShortLivedDataFillsItsSegments() throws IOException {
        Set<String> segments = new HashSet<>();
        for (int tick = 0; tick < 200; tick++) {
            produce(20);
            journal.expire(0, 600);
            segments.addAll(workload.files(".log"));
        }

        assertThat(segments).hasSizeLessThanOrEqualTo((int) (workload.store().flushedBytes() / SEGMENT_BYTES) + 1);
    }

    @Test
    void asManySegmentsAsOneRewriteRetiresAreAllKept() {
        produce(8000);
        journal.expire(0, 0);
        workload.running().runFor(1000);

        assertThat(spares()).hasSizeGreaterThan(28);
    }

    private void leaveSpares() {
        produce(1500);
        journal.expire(0, 0);
        workload.running().runFor(1000);
        assertThat(spares()).hasSizeGreaterThan(2);
    }

    private void beginSegment() {
        for (String last = lastSegment(); lastSegment().equals(last); ) {
            produce(1);
        }
        workload.running().runFor(100);
    }

    private void produce(int batches) {
        for (int i = 1; i <= batches; i++) {
            journal.produce(0, 440);
            workload.running().drain();
            workload.running().runFor(i % 20 == 0 ? 100 : 0);
            journal.notePromises();
        }
    }

    private List<String> spares() {
        return workload.files("").stream()
                .filter(name -> name.startsWith("spare-"))
                .toList();
    }

    private String lastSegment() {
        return workload.files(".log").getLast();
    }
}

package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

/** A node that can't open its store stays down, however often it is started. */
class BadSectorAtStartTest {
    private final Workload workload = new Workload(3);

    BadSectorAtStartTest() throws IOException {
        workload.produceMix(200);
        workload.settle();
    }

    @Test
    void theOtherCopyOfTheCheckpointIsUsed() throws IOException {
        SimulatedDisk disk = workload.disk().copy();
        disk.breakSector(workload.files("a.checkpoint").getLast(), 20);

        workload.reopen(disk, true);

        workload.checkEverything();
    }

    @Test
    void aPageBeyondTheLogsEndDoesNotMatter() throws IOException {
        SimulatedDisk disk = workload.disk().copy();
        String segment = workload.files(".log").getLast();
        disk.breakSector(segment, disk.list().getOrDefault(segment, 0L) - 1);
        long diskId = workload.store().diskId();

        workload.reopen(disk, true);

        workload.checkEverything();
        assertThat(workload.store().diskId()).isEqualTo(diskId);
    }

    @Test
    void aSectorThatReplayNeedsIsALossOnceAnOperatorSaysSoAndItsFileIsSetAside() throws IOException {
        var rareCheckpoints = new StoreConfig(1, 16 << 10, 8 << 10, 1 << 20, 4 << 10, 10_000, 10_000, Long.MAX_VALUE);
        Workload fresh = new Workload(3, rareCheckpoints);
        ModelledJournal journal = fresh.journals.getFirst();
        for (int i = 0; i < 3; i++) {
            journal.produce(0, 440);
        }
        fresh.running().runFor(300);
        long diskId = fresh.store().diskId();
        SimulatedDisk disk = fresh.disk().copy();
        String segment = fresh.files(".log").getLast();
        disk.breakSector(segment, 1400);
        long changes = disk.changes();
        assertThatThrownBy(() -> fresh.reopen(disk, false)).hasMessageContaining("skip-unreadable-" + segment);
        assertThat(disk.changes()).isEqualTo(changes);
        disk.create("skip-unreadable-" + segment);

        fresh.reopen(disk, false);
        assertThat(fresh.store().diskId()).isNotEqualTo(diskId);
        assertThat(journal.replica().end()).isEqualTo(2);
        fresh.settle();
        fresh.crashAndCheck();

        assertThat(fresh.disk().list())
                .containsKey("set-aside-" + segment)
                .doesNotContainKey("skip-unreadable-" + segment);
    }

    @Test
    void aDeviceThatFailsEveryReadIsLeftAsItIsUntilItWorksAgain() throws IOException {
        SimulatedDisk disk = workload.disk().copy();
        long changes = disk.changes();
        disk.failReads(true);

        assertThatThrownBy(() -> workload.reopen(disk, true)).isInstanceOf(IOException.class);
        assertThat(disk.changes()).isEqualTo(changes);

        disk.failReads(false);
        workload.reopen(disk, true);
        workload.checkEverything();
    }
}

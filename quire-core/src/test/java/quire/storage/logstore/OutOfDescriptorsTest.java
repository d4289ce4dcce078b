package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

/** A file that can't be opened may fail a read or stop the store, but is never taken for damaged or missing. */
class OutOfDescriptorsTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("storage.seeds", 100));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void aRunningStoreLosesNothing(long seed) throws IOException {
        checkThatNothingIsLost(seed, 100);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norDoesOneThatGivesUpWaiting(long seed) throws IOException {
        checkThatNothingIsLost(seed, 1300);
    }

    private static void checkThatNothingIsLost(long seed, int longShortage) throws IOException {
        Workload workload = new Workload(seed);
        for (int life = 0; life < 6; life++) {
            workload.disk().refuseOpens(workload.random.nextInt(1500), life % 2 == 0 ? 1 : longShortage);
            try {
                workload.run(400);
            } catch (FileSystemException failedRead) {
                workload.settle();
            }
            workload.settle();

            assertThat(workload.running().failures).allMatch(FileSystemException.class::isInstance);
            assertThat(workload.files(".damaged")).isEmpty();
            workload.crashAndCheck();
        }
    }

    @ParameterizedTest(name = "call {0}")
    @MethodSource("seeds")
    void aStartingStoreLosesNothing(long call) throws IOException {
        Workload workload = new Workload(call / 25);
        workload.run(400);
        long diskId = workload.store().diskId();
        SimulatedDisk disk = workload.disk().afterPowerCut(workload.random);

        disk.refuseOpens(call % 25, 1);
        try {
            var running = new RunningStore(disk, StoreConfig.tiny(1), workload.random);
            assertThat(running.store.withheldFor()).isEmpty();
            running.runFor(6_000);
            assertThat(running.damage).isEmpty();
        } catch (FileSystemException refused) {
            assertThat(refused).hasMessageContaining("Too many open files");
        }

        workload.reopen(disk.afterPowerCut(workload.random), true);
        assertThat(workload.store().diskId()).isEqualTo(diskId);
        workload.checkEverything();
    }

    @Test
    void aRunningStoreOutlastsABriefShortage() throws IOException {
        checkThatItOutlasts(3);
    }

    @Test
    @ExpectedToFail(
            value = "The shortage may be the node's own, which only a restart ends",
            withExceptions = AssertionError.class)
    void aRunningStoreOutlastsALongShortage() throws IOException {
        checkThatItOutlasts(100_000);
    }

    private static void checkThatItOutlasts(int refusals) throws IOException {
        Workload workload = new Workload(1);
        for (int shortage = 0; shortage < 20; shortage++) {
            workload.disk().refuseOpens(shortage, refusals);
            try {
                workload.run(100);
            } catch (FileSystemException failedRead) {
                workload.settle();
            }
            assertThat(workload.running().failures).isEmpty();
        }
    }
}

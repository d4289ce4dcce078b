package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.BatchBytes;
import quire.model.entry.LetterRoom;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

/** Every reader of the log takes the largest batch that can be written. */
class LargestBatchTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 16 << 20, 9 << 20, 32 << 20, 4 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);
    private static final int INSIDE_THE_BATCH = 1 << 20;

    private final Workload workload = new Workload(1, CONFIG);
    private final ModelledJournal journal = workload.journals.getFirst();
    private final ModelledJournal neighbour = workload.journals.getLast();

    /** All of it is flushed, in two segments, and none of it is in a checkpoint. */
    LargestBatchTest() throws IOException {
        journal.produce(0, 100);
        neighbour.produce(0, 100);
        journal.produce(0, LetterRoom.MAX_STORED_BYTES - BatchBytes.HEADER_BYTES);
        for (int i = 0; i < 8; i++) {
            journal.produce(0, 100_000);
            neighbour.produce(0, 100_000);
        }
        workload.running().runFor(500);
        workload.journals.forEach(ModelledJournal::notePromises);
    }

    @Test
    void aRestartReplaysItAndAllThatFollows() throws IOException {
        workload.crashAndCheck();

        assertThat(new StoreInspector(workload.disk()).verify().problems()).isEmpty();
    }

    @Test
    void theScrubLeavesItsFileAlone() throws IOException {
        workload.settle();
        workload.reopen(workload.disk().copy(), true);
        List<String> segments = workload.files(".log");

        workload.settle();

        assertThat(workload.files(".log")).containsAll(segments);
        assertThat(workload.store().stats().rewrittenBytes()).isZero();
    }

    @Test
    void anIndexThatIsRebuiltFromTheDataFilesHasIt() throws IOException {
        workload.settle();
        SimulatedDisk disk = workload.disk().copy();
        for (String suffix : List.of(".index", ".contents")) {
            for (String name : workload.files(suffix)) {
                disk.delete(name);
            }
        }

        workload.reopen(disk, true);
        workload.settle();

        workload.checkEverything();
        assertThat(workload.running().damage).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatWasGivenUpAtItComesBackToEveryReplicaThatHasStoodStill(boolean neighbourHasGoneOn) throws IOException {
        String segment = workload.files(".log").getFirst();
        SimulatedDisk disk = workload.disk().copy();
        disk.flipBit(segment, INSIDE_THE_BATCH);
        var afterLoss = new RunningStore(disk, CONFIG, workload.random);
        if (neighbourHasGoneOn) {
            neighbour.recover(afterLoss.store, false);
            neighbour.produce(0, 50);
        }
        afterLoss.runFor(500);
        assertThat(disk.list().keySet()).anyMatch(name -> name.startsWith("set-aside-"));
        disk.write(segment, INSIDE_THE_BATCH, workload.disk().read(segment, INSIDE_THE_BATCH, 1));
        disk.sync(segment);

        workload.reopen(disk.copy(), true);

        workload.checkEverything();
        workload.settle();
        workload.crashAndCheck();
        assertThat(new StoreInspector(workload.disk()).verify().problems()).isEmpty();
    }
}

package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.model.entry.Payload;
import quire.storage.StoreConfig;

/** Each of three journals has a state that outweighs the log between two checkpoints, as with millions of partitions. */
class LargeCheckpointTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 128 << 10, 64 << 10, 32 << 10, 16 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);
    private static final int PARTITIONS = 2000;

    private final Workload workload = new Workload(5, CONFIG);

    LargeCheckpointTest() throws IOException {
        for (ModelledJournal journal : workload.journals) {
            journal.append(new Payload.OpenPartitions(LongStream.rangeClosed(1, PARTITIONS).boxed().toList()));
            journal.replica().commit(journal.replica().end());
        }
        workload.running().runFor(10_000);
        callForAWholeCheckpoint();
        workload.running().runFor(10_000);
    }

    @Test
    void noFrameHoldsMoreThanOneLargeState() throws IOException {
        int stateBytes = workload.journals.getFirst().replica().state().encode().length;

        assertThat(frameLengths(firstFile())).hasSizeGreaterThan(3).allMatch(length -> length < stateBytes + 1000);
        workload.crashAndCheck();
    }

    @Test
    void theEngineEncodesOneLargeStateInATurnAndLosesNoWriteInBetween() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var allocated = new LongSummaryStatistics();
        String old = firstFile();
        callForAWholeCheckpoint();
        workload.running().tick();

        for (int turn = 1; firstFile().equals(old); turn++) {
            assertThat(turn).isLessThan(100);
            workload.running().stepBackground();
            long before = threads.getCurrentThreadAllocatedBytes();
            workload.running().drainForeground();
            allocated.accept(threads.getCurrentThreadAllocatedBytes() - before);
            for (ModelledJournal journal : workload.journals) {
                journal.produce(turn, 10);
            }
        }

        assertThat(allocated.getMax()).isLessThan(allocated.getSum() / 2);
        workload.running().drain();
        workload.crashAndCheck();
    }

    @Test
    void aNewFileThatEndsAfterSomeOfItsStatesIsPassedOver() throws IOException {
        String unfinished = "0fffffffffffffff-a.checkpoint";
        var firstFrame = workload.disk().read(firstFile(), 0, frameLengths(firstFile()).getFirst());
        workload.disk().create(unfinished);
        workload.disk().write(unfinished, 0, firstFrame);
        workload.disk().sync(unfinished);
        workload.disk().syncDirectory();

        workload.crashAndCheck();

        assertThat(workload.journals).allMatch(journal -> journal.replica().state().partitionCount() == PARTITIONS);
    }

    private void callForAWholeCheckpoint() throws IOException {
        workload.disk().delete(workload.files(".checkpoint").getLast());
        workload.disk().syncDirectory();
        workload.reopen(workload.disk().copy(), true);
    }

    private String firstFile() {
        return workload.files(".checkpoint").getFirst();
    }

    private List<Integer> frameLengths(String name) throws IOException {
        List<Integer> lengths = new ArrayList<>();
        for (long at = 0; at < workload.disk().list().getOrDefault(name, 0L); at += lengths.getLast()) {
            lengths.add(8 + workload.disk().read(name, at + 4, 4).getInt());
        }
        return lengths;
    }
}

package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.storage.StoreConfig;

/** Each of three journals has a state that outweighs the log between two checkpoints, as with millions of partitions. */
class LargeCheckpointTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 128 << 10, 64 << 10, 32 << 10, 16 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);
    private static final int PARTITIONS = 2000;

    private Workload workload = new Workload(5, CONFIG);

    LargeCheckpointTest() throws IOException {
        open(PARTITIONS);
    }

    private void open(int partitions) throws IOException {
        for (ModelledJournal journal : workload.journals) {
            journal.append(new Payload.OpenPartitions(
                    LongStream.rangeClosed(1, partitions).boxed().toList()));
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
    void aStateThatWasLoadedAtTheStartIsFreedOnceAnotherIsInstalled() throws IOException {
        workload.crashAndCheck();
        workload.running().drain();
        var replica = workload.journals.getFirst().replica();
        var loaded = new WeakReference<>(replica.state());

        replica.install(JournalState.decode(replica.state().encode()));
        System.gc();

        assertThat(loaded.get()).isNull();
    }

    @Test
    void statesThatAreLargeOnlyTogetherShareNoFrame() throws IOException {
        workload = new Workload(5, StoreConfig.sizedFor(1, 256 << 20));
        open(20_000);
        int stateBytes = workload.journals.getFirst().replica().state().encode().length;

        assertThat(frameLengths(firstFile())).allMatch(length -> length < stateBytes + 10_000);
        workload.crashAndCheck();
    }

    @Test
    void theEngineEncodesOneLargeStateInATurnAndLosesNoWriteInBetween() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var allocated = new LongSummaryStatistics();
        String old = firstFile();
        callForAWholeCheckpoint();
        for (int turn = 1; firstFile().equals(old); turn++) {
            assertThat(turn).isLessThan(100);
            workload.running().stepBackground();
            long before = threads.getCurrentThreadAllocatedBytes();
            workload.running().drainForeground();
            allocated.accept(threads.getCurrentThreadAllocatedBytes() - before);
            before = threads.getCurrentThreadAllocatedBytes();
            workload.running().tick();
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
    void aBusyStoreTakesItsStatesChangesOverSeveralFlushesAndLosesNoWriteInBetween() throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var allocated = new LongSummaryStatistics();
        for (ModelledJournal journal : workload.journals) {
            journal.append(new Payload.OpenPartitions(
                    LongStream.rangeClosed(1, PARTITIONS).boxed().toList()));
            IntStream.range(0, 10).forEach(partition -> journal.produce(partition, 10));
        }
        workload.running().tick();

        for (int flush = 0; flush < 10; flush++) {
            workload.running().stepBackground();
            long before = threads.getCurrentThreadAllocatedBytes();
            workload.running().drainForeground();
            allocated.accept(threads.getCurrentThreadAllocatedBytes() - before);
            for (ModelledJournal journal : workload.journals) {
                journal.produce(flush, 10);
            }
        }

        assertThat(allocated.getMax()).isLessThan(allocated.getSum() * 3 / 4);
        workload.running().drain();
        workload.crashAndCheck();
    }

    @Test
    void aNewFileThatEndsAfterSomeOfItsStatesIsPassedOver() throws IOException {
        String unfinished = "0fffffffffffffff-a.checkpoint";
        var firstFrame =
                workload.disk().read(firstFile(), 0, frameLengths(firstFile()).getFirst());
        workload.disk().create(unfinished);
        workload.disk().write(unfinished, 0, firstFrame);
        workload.disk().sync(unfinished);
        workload.disk().syncDirectory();

        workload.crashAndCheck();

        assertThat(workload.journals)
                .allMatch(journal -> journal.replica().state().partitionCount() == PARTITIONS);
    }

    @ParameterizedTest(name = "at its checkpoint {0}")
    @ValueSource(ints = {1, 2, 3, 4})
    void aCrashWhileANewPairIsBeingMadeLosesNothing(int checkpoints) throws IOException {
        String old = firstFile();
        writeUntilANewPairIsBegun();
        IntStream.range(1, checkpoints).forEach(_ -> writeAndTick());

        assertThat(workload.files(".checkpoint")).hasSize(checkpoints < 4 ? 4 : 2);
        assertThat(firstFile().equals(old)).isEqualTo(checkpoints < 4);
        workload.crashAndCheck();
    }

    @ParameterizedTest(name = "after its checkpoint {0}")
    @ValueSource(ints = {1, 2, 3})
    void aDiskThatFillsWhileANewPairIsBeingMadeLosesNothing(int checkpoints) throws IOException {
        writeUntilANewPairIsBegun();
        IntStream.range(1, checkpoints).forEach(_ -> writeAndTick());

        workload.disk().setCapacity(workload.disk().usedBytes());
        writeAndTick();

        assertThat(workload.files(".checkpoint")).hasSize(2);
        assertThat(workload.running().failures).isEmpty();
        workload.crashAndCheck();
    }

    private void writeUntilANewPairIsBegun() {
        for (int ticks = 0; workload.files(".checkpoint").size() == 2; ticks++) {
            assertThat(ticks).isLessThan(20_000);
            if (ticks % 50 == 0) {
                writeAndTick();
            } else {
                workload.running().runFor(100);
            }
        }
    }

    /** While a new pair is being made, each tick brings a checkpoint. */
    private void writeAndTick() {
        for (ModelledJournal journal : workload.journals) {
            journal.produce(1 + workload.random.nextInt(PARTITIONS), 10);
        }
        workload.running().runFor(100);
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

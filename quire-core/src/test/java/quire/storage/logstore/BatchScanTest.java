package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.model.OffsetRange;
import quire.spi.ReplicaView;
import quire.storage.disk.SimulatedDisk.Access;

class BatchScanTest {
    private static final int PARTITIONS = 3;
    private static final int BATCHES = 8;

    private final Workload workload = new Workload(3);
    private final List<Access> accesses = new ArrayList<>();

    /** The partitions' batches alternate, and have left the cache. */
    BatchScanTest() throws IOException {
        ModelledJournal journal = workload.journals.getFirst();
        for (int i = 0; i < PARTITIONS * BATCHES; i++) {
            journal.produce(i % PARTITIONS, 300);
        }
        for (int i = 0; i < 80; i++) {
            journal.produce(PARTITIONS, 300);
            workload.running().drainForeground();
        }
        workload.disk().watchReads(access -> {
            if (access.name().endsWith(".log")) {
                accesses.add(access);
            }
        });
    }

    private int[] countBatches() {
        int[] counts = new int[PARTITIONS];
        List<ReplicaView.Wanted> wanted = LongStream.range(0, PARTITIONS)
                .mapToObj(id -> new ReplicaView.Wanted(new OffsetRange(id, 0, Long.MAX_VALUE), Integer.MAX_VALUE))
                .toList();
        workload.store().replica(0).scan(wanted, ByteBuffer.allocateDirect(1000), (index, _) -> counts[index]++);
        return counts;
    }

    @Test
    void theDiskHearsOfAllReadsBeforeTheFirstInTheOrderOfTheirAddresses() {
        assertThat(countBatches()).containsOnly(BATCHES);

        List<Access> announced = accesses.stream().takeWhile(Access::isAdvice).toList();
        assertThat(announced)
                .isSortedAccordingTo(Comparator.comparing(Access::name).thenComparing(Access::position));
        assertThat(accesses.subList(announced.size(), accesses.size()))
                .hasSize(PARTITIONS * BATCHES)
                .allMatch(read -> !read.isAdvice() && announced.stream().anyMatch(advice -> covers(advice, read)));
    }

    private static boolean covers(Access advice, Access read) {
        return advice.name().equals(read.name())
                && advice.position() <= read.position()
                && read.position() + read.length() <= advice.position() + advice.length();
    }

    @Test
    void aScanGivesWhatAReadDoesWhileTheStoreIsTrimmedAndRewritten() throws IOException {
        var busy = new Workload(4);
        for (int round = 0; round < 1000; round++) {
            busy.run(5);
            ModelledJournal journal = busy.journals.get(round % busy.journals.size());
            long id = journal.somePartition(journal.history());
            long next = journal.replica().state().nextOffset(id);
            long from =
                    busy.random.nextLong(Math.max(0, journal.replica().state().startOffset(id) - 2), next + 2);
            journal.checker()
                    .checkScan(
                            new OffsetRange(id, from, from + busy.random.nextLong(1, 30)), busy.random.nextInt(2000));
        }
    }

    @Test
    void aDamagedBatchEndsOnlyItsOwnRangeAndIsReported() {
        var _ = countBatches();
        Access third =
                accesses.stream().filter(access -> !access.isAdvice()).toList().get(BATCHES + 2);
        workload.disk().flipBit(third.name(), third.position() + third.length() - 1);

        assertThat(countBatches()).containsExactly(BATCHES, 2, BATCHES);

        workload.running().drainForeground();
        assertThat(workload.running().damage)
                .isNotEmpty()
                .allMatch(damage -> damage.range().partitionId() == 1);
    }
}

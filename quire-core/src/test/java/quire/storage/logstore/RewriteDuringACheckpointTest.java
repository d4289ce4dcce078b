package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.storage.StoreConfig;

class RewriteDuringACheckpointTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 4 << 20, 8 << 10, 64 << 10, 4 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);

    /** So many partitions have changed that the engine encodes them over several ticks. */
    @Test
    void aSegmentThatIsWrittenAndRewrittenWhileTheStatesAreEncodedLosesNothingInACrash() throws IOException {
        var workload = new Workload(1, CONFIG);
        for (int id = 10; id < 40; id++) {
            var wide = new ModelledJournal(id, workload.store(), workload.random);
            for (int partition = 0; partition < 200; partition++) {
                wide.produce(partition, 1);
            }
        }
        ModelledJournal journal = workload.journals.getFirst();

        for (int tick = 0; tick < 50; tick++) {
            for (int i = 0; i < 30; i++) {
                journal.produce(i % 14 == 0 ? 1 : 0, 440);
            }
            journal.expire(0, 0);
            workload.running().tick();
            for (long before = checkpointBytes(workload);
                    workload.running().step();
                    before = checkpointBytes(workload)) {
                if (checkpointBytes(workload) != before) {
                    assertThat(new StoreInspector(workload.disk().copy())
                                    .verify()
                                    .problems())
                            .isEmpty();
                }
            }
        }
        assertThat(workload.store().stats().rewrittenBytes()).isPositive();
    }

    private static long checkpointBytes(Workload workload) {
        return workload.disk().list().entrySet().stream()
                .filter(file -> file.getKey().endsWith(".checkpoint"))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }
}

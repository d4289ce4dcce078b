package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quire.storage.StoreConfig;

/** Checkpoints are told apart by the sizes of their files, since each appends to a pair or starts one. */
class CheckpointPaceTest {
    private static final int CHECKPOINT_BYTES = 256 << 10;
    private static final int BATCH_BYTES = 16 << 10;
    private static final int TICKS = 30;

    private final Workload workload = new Workload(
            1, new StoreConfig(1, 1 << 20, 4 << 20, CHECKPOINT_BYTES, 4 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE));

    CheckpointPaceTest() throws IOException {}

    @Test
    void aLogThatWouldFillOneInEachTickGetsOneInThree() throws IOException {
        assertThat(checkpointsAt(CHECKPOINT_BYTES)).isBetween(TICKS / 3 - 1, TICKS / 3 + 1);
    }

    @Test
    void aStillFasterLogGetsOneForFourTimesTheUsualBytes() throws IOException {
        assertThat(checkpointsAt(4 * CHECKPOINT_BYTES)).isBetween(TICKS - 1, TICKS + 3);
    }

    private int checkpointsAt(int bytesPerTick) throws IOException {
        Set<String> seen = new HashSet<>();
        for (int tick = 0; tick < TICKS; tick++) {
            for (int bytes = 0; bytes < bytesPerTick; bytes += BATCH_BYTES) {
                workload.journals.getFirst().produce(0, BATCH_BYTES);
                workload.running().drain();
                String newest = workload.files("-a.checkpoint").getFirst();
                seen.add(newest + workload.disk().list().get(newest));
                assertThat(workload.store().isBacklogged()).isFalse();
            }
            workload.running().runFor(100);
        }
        return seen.size() - 1;
    }
}

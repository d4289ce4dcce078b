package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import quire.storage.StoreConfig;

/** A pass over this store takes eight minutes, and it never runs for as long. */
class ScrubAcrossRestartsTest {
    private static final StoreConfig CONFIG =
            new StoreConfig(1, 128 << 10, 256 << 10, 128 << 10, 16 << 10, 3_600_000, 3_600_000, Long.MAX_VALUE);

    @Test
    void theEndOfALargeStoreIsCheckedThoughItsNodeIsOftenRestarted() throws IOException {
        Workload workload = new Workload(1, CONFIG);
        for (int i = 0; i < 1500; i++) {
            workload.journals.getFirst().produce(0, 8000);
            workload.running().drain();
        }
        workload.settle();
        List<String> segments = workload.files(".log");
        workload.disk().flipBit(segments.get(segments.size() - 3), 3000);

        for (int run = 0; run < 2; run++) {
            assertThat(workload.running().damage).isEmpty();
            workload.reopen(workload.disk().copy(), true);
            workload.running().runFor(330_000);
        }

        assertThat(workload.running().damage).isNotEmpty();
    }
}

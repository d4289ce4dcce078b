package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import quire.storage.StoreConfig;

class LastDeathsTest {
    /** As when a moved partition is emptied, and its pieces are freed one after the other. */
    @Test
    void aFileIsFreedThoughItsLastFewMegabytesDieByThemselves() throws IOException {
        var workload = new Workload(1, StoreConfig.sizedFor(1, 128 << 20));
        ModelledJournal journal = workload.journals.getFirst();
        for (int i = 0; i < 24; i++) {
            journal.produce(i < 7 ? 1 : 0, 1 << 20);
            workload.running().drain();
        }
        String segment = workload.files(".log").getFirst();
        journal.expire(0, 0);
        workload.settle();

        journal.expire(1, 0);
        workload.settle();

        assertThat(workload.files(".log")).doesNotContain(segment);
    }
}

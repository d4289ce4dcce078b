package quire.kafka.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    /** Requests that were merely refused would warm up the wrong code, and nobody would notice. */
    @Test
    void everyBatchIsWrittenAndReadBack() throws IOException {
        assertThat(WarmUp.run()).isEqualTo(WarmUp.VISITS * WarmUp.WRITES_PER_VISIT);
    }
}

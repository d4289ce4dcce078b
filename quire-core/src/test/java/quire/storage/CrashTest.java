package quire.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CrashTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("storage.seeds", 150));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingFlushedIsLostAndReadsMatchTheModelWheneverTheNodeDies(long seed) throws IOException {
        Workload workload = new Workload(seed);
        for (int life = 0; life < 8; life++) {
            boolean diesInMidTask = workload.random.nextBoolean();
            if (diesInMidTask) {
                workload.disk().failAfter(workload.random.nextInt(600));
            }
            workload.run(workload.random.nextInt(600));
            assertThat(workload.running().failures).hasSizeLessThanOrEqualTo(diesInMidTask ? 1 : 0);
            workload.crashAndCheck();
        }
    }
}

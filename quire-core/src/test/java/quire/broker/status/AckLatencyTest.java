package quire.broker.status;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.model.Ticks;
import quire.model.metadata.JournalKind;

class AckLatencyTest {
    private final AckLatency latency = new AckLatency();

    @Test
    void slowHotWritesDoNotShowAmongTheQuietOnes() {
        for (int batch = 0; batch < 100; batch++) {
            latency.record(JournalKind.QUIET, MILLISECONDS.toNanos(4));
            latency.record(JournalKind.HOT, MILLISECONDS.toNanos(400));
        }
        latency.record(JournalKind.GROUPS, SECONDS.toNanos(900));

        assertThat(latency.recent().quiet().percentileMicros(0.99).orElseThrow())
                .isBetween(3000.0, 5000.0);
        assertThat(latency.recent().hot().percentileMicros(0.5)).hasValue(400_000);
        assertThat(latency.all().count()).isEqualTo(201);
        assertThat(latency.all().percentileMicros(1)).hasValue(70_000_000);
        assertThat(latency.sumMicros()).isEqualTo(latency.all().sumMicros());
    }

    @Test
    void aWriteIsRecentForTenToTwentySeconds() {
        latency.record(JournalKind.QUIET, 1);

        pass(19);
        assertThat(latency.recent().quiet().count()).isOne();

        pass(1);
        assertThat(latency.recent().quiet().percentileMicros(0.5)).isEmpty();
        assertThat(latency.sinceStart().quiet().count()).isOne();
    }

    private void pass(int seconds) {
        IntStream.range(0, seconds * Ticks.PER_SECOND).forEach(_ -> latency.tick());
    }
}

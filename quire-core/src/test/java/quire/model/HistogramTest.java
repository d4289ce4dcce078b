package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HistogramTest {
    @Test
    void aTimeGoesToTheFirstBucketThatReachesItAndNoneIsLost() {
        var recorder = new Histogram.Recorder();
        recorder.record(-1);
        recorder.record(2_000_000);
        recorder.record(2_001_000);
        recorder.record(Duration.ofHours(1).toNanos());

        Histogram times = recorder.snapshot();

        assertThat(times.counts().getFirst()).isEqualTo(1);
        assertThat(times.counts().get(times.boundsMicros().indexOf(2_000L))).isEqualTo(1);
        assertThat(times.counts().get(times.boundsMicros().indexOf(3_000L))).isEqualTo(1);
        assertThat(times.counts().getLast()).isEqualTo(1);
        assertThat(times.count()).isEqualTo(4);
        assertThat(times.sumMicros()).isEqualTo(3_600_004_001L);
    }
}

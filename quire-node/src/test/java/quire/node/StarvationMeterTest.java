package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.model.Ticks;
import quire.protocol.Vitals.CpuUse;

class StarvationMeterTest {
    private final StarvationMeter meter = new StarvationMeter();

    private long nowNanos;
    private long ranNanos;
    private long waitedNanos;

    @Test
    void aWaitIsForgottenAfterASecond() {
        ticks(100, 5, 500);

        ticks(Ticks.PER_SECOND, 5, 1);

        assertThat(meter.longestWaitMicros()).isEqualTo(1000);
    }

    @ParameterizedTest
    @CsvSource({"90, 3, 3", "10, 80, 80", "700, 50, 650"})
    void onlyWaitsAndWorkThatPutsATickOffHoldAThreadUp(long ranMillis, long waitedMillis, long heldUpMillis) {
        ticks(1, ranMillis, waitedMillis);
        ticks(5, 1, 1);

        assertThat(meter.longestWaitMicros()).isEqualTo(1000 * heldUpMillis);
    }

    @Test
    void theUseOfCpuIsOfRealTimeThoughTicksComeLate() {
        ticks(2 * Ticks.PER_SECOND, 50, 150);

        assertThat(meter.cpuUse()).isEqualTo(new CpuUse(75, 75));
    }

    private void ticks(int count, long ranMillis, long waitedMillis) {
        for (int i = 0; i < count; i++) {
            ranNanos += ranMillis * 1_000_000;
            waitedNanos += waitedMillis * 1_000_000;
            nowNanos += Math.max(Ticks.MILLIS, ranMillis + waitedMillis) * 1_000_000;
            meter.tick(nowNanos, new CpuTimes(ranNanos, waitedNanos), 3 * ranNanos);
        }
    }
}

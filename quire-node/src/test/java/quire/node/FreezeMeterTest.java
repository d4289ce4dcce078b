package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FreezeMeterTest {
    private double frozenPart;
    private int trials;
    private long nowNanos;

    private final FreezeMeter meter = new FreezeMeter(Runnable::run, () -> {
        trials++;
        return frozenPart;
    });

    @Test
    void aNodeWhoseTicksAreOnTimeMeasuresNothing() {
        tickEvery(105);

        assertThat(trials).isZero();
    }

    @Test
    void lateTicksAreNoFreezeIfWaitsForCpuExplainThem() {
        frozenPart = 0.05;

        tickEvery(300);

        assertThat(trials).isPositive();
        assertThat(meter.keepsFreezing()).isFalse();
    }

    @Test
    void aFreezeIsReportedUntilTicksAreOnTimeAgain() {
        frozenPart = 0.6;
        tickEvery(170);
        assertThat(meter.keepsFreezing()).isTrue();

        tickEvery(100);

        assertThat(meter.keepsFreezing()).isFalse();
    }

    private void tickEvery(long millis) {
        for (int tick = 0; tick < 30; tick++) {
            nowNanos += millis * 1_000_000;
            meter.tick(nowNanos);
        }
    }
}

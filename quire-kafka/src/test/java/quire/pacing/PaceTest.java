package quire.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    @Test
    void loopsRestOnlyWhileTheMachineIsShortOfCpu() {
        assertThat(settled(0, 0.3)).isZero();

        long tight = settled(0, 0.95);
        assertThat(tight).isBetween(1_900_000L, 2_000_000L);

        assertThat(settled(tight, 0.3)).isZero();
    }

    @Test
    void aLoadThatCannotBeReadCausesNoRest() {
        assertThat(settled(0, -1)).isZero();
    }

    private static long settled(long restNanos, double load) {
        for (int second = 0; second < 10; second++) {
            restNanos = Pace.restAfter(restNanos, load);
        }
        return restNanos;
    }
}

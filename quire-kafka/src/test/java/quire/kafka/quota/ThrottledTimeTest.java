package quire.kafka.quota;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThrottledTimeTest {
    private final ThrottledTime time = new ThrottledTime(at(0));

    @Test
    void waitsThatOverlapCountOnceAndThePausesBetweenThemNotAtAll() {
        time.onWait(500, at(1000));
        time.onWait(100, at(1100));
        time.onWait(400, at(1300));
        time.onWait(50, at(2500));

        assertThat(time.takeMillis(at(3000))).isEqualTo(750);
        assertThat(time.takeMillis(at(6000))).isZero();
    }

    @Test
    void aLongWaitCountsAsItPasses() {
        time.onWait(7000, at(1000));

        assertThat(time.takeMillis(at(3000))).isEqualTo(2000);
        assertThat(time.takeMillis(at(6000))).isEqualTo(3000);
        assertThat(time.goesOnAfter(at(6000))).isTrue();
        assertThat(time.takeMillis(at(9000))).isEqualTo(2000);
        assertThat(time.goesOnAfter(at(9000))).isFalse();
    }

    private static long at(int millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis - 5000);
    }
}

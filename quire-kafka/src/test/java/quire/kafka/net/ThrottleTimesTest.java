package quire.kafka.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ThrottleTimesTest {
    private final ThrottleTimes times = new ThrottleTimes(0);

    @Test
    void aWriteInTheMiddleOfASilenceCountsUntilTheClientWaitsOneOut() {
        times.tell(10_000, at(1000));

        times.arrivedAfter(1, at(2000));
        assertThat(times.areIgnored()).isTrue();

        times.tell(3000, at(12_000));
        times.arrivedAfter(2, at(12_001));
        assertThat(times.areIgnored()).isTrue();

        times.arrivedAfter(3, at(15_000));
        assertThat(times.areIgnored()).isFalse();
    }

    @Test
    void aWriteMayCrossTheReplyThatLengthensASilenceAsItEnds() {
        times.tell(10_000, at(1000));
        times.tell(10_000, at(10_990));

        times.arrivedAfter(2, at(11_010));

        assertThat(times.areIgnored()).isFalse();
    }

    @Test
    void theRestOfALongBacklogMayComeLate() {
        times.tell(60_000, at(1000));

        times.arrivedAfter(200, at(2100));
        times.arrivedAfter(400, at(3200));

        assertThat(times.areIgnored()).isFalse();
    }

    private static long at(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}

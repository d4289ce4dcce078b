package quire.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreClockTest {
    private long elapsedMillis;
    private long nodeAheadMillis;
    private final StoreClock clock = new StoreClock(() -> elapsedMillis, () -> trueMillis() + nodeAheadMillis);

    private long trueMillis() {
        return 1_800_000_000_123L + elapsedMillis;
    }

    private void call(long takesMillis) {
        long sentMillis = elapsedMillis;
        elapsedMillis += takesMillis;
        clock.onAnswer(sentMillis, trueMillis() / 1000 * 1000);
        elapsedMillis += 370;
    }

    @Test
    void clocksThatAgreeShowNoDifferenceThoughDatesHaveWholeSeconds() {
        for (int i = 0; i < 100; i++) {
            assertThat(clock.aheadMillis()).isZero();
            call(20);
        }
    }

    @Test
    void aStepOfTheNodesClockShowsAtOnceAndASlowCallDoesNotHideIt() {
        call(20);
        nodeAheadMillis = 40_000;
        assertThat(clock.aheadMillis()).isBetween(-41_020L, -40_000L);
        nodeAheadMillis = -40_000;
        call(60_000);
        assertThat(clock.aheadMillis()).isBetween(40_000L, 41_020L);
    }
}

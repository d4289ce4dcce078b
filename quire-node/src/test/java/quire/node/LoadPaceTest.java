package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadPaceTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final LoadPace pace = new LoadPace(4);
    private long usedNanos = 100 * SECOND_NANOS;
    private long nowNanos;

    private long turnAfterASecondAt(double cores) {
        usedNanos += (long) (cores * SECOND_NANOS);
        nowNanos += SECOND_NANOS;
        pace.review(usedNanos, nowNanos);
        return pace.turnNanos(1);
    }

    @Test
    void loopsRestOnlyWhileTheCoresAreNearlyFull() {
        assertThat(turnAfterASecondAt(4)).as("one reading is no rate").isZero();
        assertThat(turnAfterASecondAt(2)).isZero();
        assertThat(turnAfterASecondAt(3.8)).isEqualTo(LoadPace.LONGEST_TURN_NANOS);
        assertThat(turnAfterASecondAt(2)).isZero();
    }

    @Test
    void thePaceSettlesThoughRestsLowerTheLoad() {
        long last = 0;
        long turn = 0;
        for (int second = 0; second < 30; second++) {
            last = turn;
            turn = turnAfterASecondAt(3 * (1 - 0.14 * last / LoadPace.LONGEST_TURN_NANOS));
        }

        assertThat(turn).isStrictlyBetween(0L, LoadPace.LONGEST_TURN_NANOS).isBetween(last - 1000, last + 1000);
    }

    @Test
    void aSystemThatKeepsNoCountGetsNoRests() {
        pace.review(-1, 0);
        pace.review(-1, SECOND_NANOS);

        assertThat(pace.turnNanos(100)).isZero();
    }
}

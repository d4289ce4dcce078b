package quire.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CadenceTest {
    private static final int REVIEWS_PER_SECOND = (int) (1_000_000_000 / Cadence.REVIEW_NANOS);

    private final Cadence cadence = new Cadence();

    @Test
    void aQuietNodeServesEachEventAtOnce() {
        assertThat(reviewsInRounds(10 * REVIEWS_PER_SECOND, 2000, 2000)).isZero();
    }

    @Test
    void aCrowdIsServedInRoundsUntilItLeaves() {
        assertThat(reviewsInRounds(100, 8000, 8000)).isEqualTo(99);

        assertThat(reviewsInRounds(100, 100, 100)).isLessThan(10);
    }

    @Test
    void aPauseOfTheOtherNodesDoesNotEndTheRounds() {
        reviewsInRounds(100, 8000, 8000);

        reviewsInRounds(3, 0, 0);

        assertThat(cadence.periodNanos()).isEqualTo(Cadence.USUAL_PERIOD_NANOS);
    }

    @Test
    void aLoneClientThatWaitsForEachReplyMeetsRoundsUnderOnePercentOfTheTime() {
        int reviews = 60 * REVIEWS_PER_SECOND;

        assertThat(reviewsInRounds(reviews, 20_000, 1500)).isBetween(1, reviews / 100);
    }

    @Test
    void roundsAreLongerOnlyWhileTheMachineIsShortOfCpu() {
        reviewsInRounds(10, 8000, 8000);

        assertThat(periodAfterWaiting(1, 2)).as("after one pause").isEqualTo(Cadence.USUAL_PERIOD_NANOS);
        assertThat(periodAfterWaiting(0.4, 100)).isEqualTo(Cadence.LONGEST_PERIOD_NANOS);
        assertThat(periodAfterWaiting(0.05, 100)).isEqualTo(Cadence.USUAL_PERIOD_NANOS);
    }

    @Test
    void hotEntriesGatherOnlyWhileTheMachineIsShortOfCpu() {
        reviewsInRounds(10, 8000, 8000);
        assertThat(cadence.hotDelayNanos()).isZero();

        periodAfterWaiting(0.4, 100);

        assertThat(cadence.hotDelayNanos()).isEqualTo(Cadence.LONGEST_HOT_DELAY_NANOS);
    }

    @Test
    void aLongPauseOfTheOtherNodesDoesNotEndTheRoundsWhileTheMachineIsShortOfCpu() {
        periodAfterWaiting(0.4, 100);
        reviewsInRounds(100, 8000, 8000);

        assertThat(reviewsInRounds(20, 0, 0)).isEqualTo(20);
        assertThat(reviewsInRounds(100, 0, 0)).isLessThan(10);
    }

    private long periodAfterWaiting(double part, int reviews) {
        for (int i = 0; i < reviews; i++) {
            cadence.onWaitForCore(part);
        }
        return cadence.periodNanos();
    }

    /** The rates are events a second. */
    private int reviewsInRounds(int reviews, int rateIfServedAtOnce, int rateInRounds) {
        int inRounds = 0;
        for (int i = 0; i < reviews; i++) {
            long period = cadence.periodNanos();
            inRounds += period == 0 ? 0 : 1;
            cadence.count((period == 0 ? rateIfServedAtOnce : rateInRounds) / REVIEWS_PER_SECOND);
            cadence.review(Cadence.REVIEW_NANOS, period == 0 ? 0 : (int) (Cadence.REVIEW_NANOS / period));
        }
        return inRounds;
    }
}

package quire.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TokenBucketTest {
    private static final int RATE = 1000;

    private final TokenBucket bucket = new TokenBucket(0);

    @Test
    void anAdvanceIsNeverForgiven() {
        bucket.spendInAdvance(61 * RATE, RATE, 0);

        bucket.forgiveBeyond(20, RATE);

        assertThat(bucket.wholeDebtMillis(RATE, 0)).isEqualTo(60_000);
        assertThat(bucket.wholeDebtMillis(RATE, TimeUnit.SECONDS.toNanos(45))).isEqualTo(15_000);
    }

    @Test
    void thoseWhoWaitGetHalfOfTheRateWhileAnAdvanceIsPaid() {
        bucket.spendInAdvance(61 * RATE, RATE, 0);

        long spent = 0;
        for (long now = 0; now < TimeUnit.SECONDS.toNanos(60); spent += RATE) {
            bucket.spend(RATE, RATE, now);
            now += TimeUnit.MILLISECONDS.toNanos(bucket.waitMillis(RATE, now));
        }

        assertThat(spent).isEqualTo(30 * RATE);
        assertThat(bucket.advance(RATE, TimeUnit.SECONDS.toNanos(60))).isEqualTo(30 * RATE);
    }
}

package quire.kafka.api.produce.unsequenced;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RetryGateTest {
    private static final Supplier<CompletableFuture<Void>> ANSWERED = () -> CompletableFuture.completedFuture(null);

    private long nanos = -1_000_000_000;
    private final RetryGate gate = new RetryGate(() -> nanos);
    private int leaderEpoch = 1;
    private boolean hasJustArrived = true;

    private boolean admitsAfter(long millis, long timestamp) {
        nanos += millis * 1_000_000;
        return gate.admits(7, leaderEpoch, hasJustArrived, timestamp, ANSWERED);
    }

    @Test
    void whatWasSentBeforeTheRefusalWasReadIsRefusedTooAndTheRetryLetsAllIn() {
        assertThat(admitsAfter(0, 10)).isFalse();
        assertThat(admitsAfter(1, 10)).isFalse();
        assertThat(admitsAfter(5, 15)).isFalse();

        assertThat(admitsAfter(100, 10)).isTrue();
        assertThat(admitsAfter(1, 120)).isTrue();
    }

    @Test
    void anEarlierTimestampAloneShowsNoRetry() {
        admitsAfter(0, 10);

        assertThat(admitsAfter(5, 3)).isFalse();
        assertThat(admitsAfter(100, 10)).isFalse();
        assertThat(admitsAfter(100, 10)).isTrue();
    }

    @Test
    void aPauseAloneOnALongPathShowsNoRetry() {
        admitsAfter(0, 10);

        assertThat(admitsAfter(60, 70)).isFalse();
        assertThat(admitsAfter(140, 10)).isFalse();
        assertThat(admitsAfter(200, 10)).isTrue();
    }

    @Test
    void aProducerThatPausesOnlyBrieflyGetsIn() {
        for (int tries = 0; tries < 5; tries++) {
            assertThat(admitsAfter(10, 10)).isFalse();
        }
        assertThat(admitsAfter(10, 10)).isTrue();
    }

    @Test
    void aProducerThatNeverRetriesGetsIn() {
        for (int second = 0; second < 3; second++) {
            assertThat(admitsAfter(1000, second)).isFalse();
        }
        assertThat(admitsAfter(1000, 3)).isTrue();
    }

    @Test
    void aFurtherMoveWithinTheNodeLetsNothingPastARefusedBatch() {
        admitsAfter(0, 10);
        leaderEpoch = 2;
        hasJustArrived = false;

        assertThat(admitsAfter(5, 15)).isFalse();
        assertThat(admitsAfter(100, 10)).isTrue();
    }

    @Test
    void aPartitionThatComesBackIsGuardedAgain() {
        admitsAfter(0, 10);
        admitsAfter(100, 10);
        leaderEpoch = 3;

        assertThat(admitsAfter(1000, 1100)).isFalse();
    }

    @Test
    void aGateThatIsFullRefusesNoMoreUntilItHasForgotten() {
        for (int id = 0; id < RetryGate.MAX_KEPT; id++) {
            gate.admits(100 + id, 1, true, 10, ANSWERED);
        }

        assertThat(admitsAfter(0, 10)).isTrue();
        assertThat(admitsAfter(60_000, 10)).isFalse();
    }
}

package quire.kafka.api.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CursorAllowanceTest {
    private static final int CURSORS = 90_000;

    private final CursorAllowance allowance = new CursorAllowance(400L * CURSORS, System.nanoTime());

    @Test
    void aTenantKeepsHalfOfWhatTheOthersLeave() {
        assertThat(allowance.borrow("mallory", CURSORS / 2)).isTrue();
        assertThat(allowance.borrow("mallory", 1)).isFalse();
        allowance.giveBack("mallory", 1);

        assertThat(allowance.borrow("acme", CURSORS / 4)).isTrue();
        assertThat(allowance.borrow("acme", 1)).isFalse();
    }

    @Test
    void modestFetchesOnManyConnectionsAddUpToTwoThirdsAndLeaveTheRest() {
        int held = 0;
        while (held <= 2 * CURSORS && allowance.tryOverdraw("mallory", 1000)) {
            held += 1000;
        }

        assertThat(held).isEqualTo(CURSORS * 2 / 3);
        assertThat(allowance.borrow("acme", CURSORS / 6)).isTrue();
        allowance.giveBack("mallory", held);
        assertThat(allowance.tryOverdraw("mallory", CURSORS / 2)).isTrue();
    }

    @Test
    void clientsWhoseCursorsAreNotKeptTakeTurnsAtListingThemAgain() {
        long nowNanos = System.nanoTime();

        assertThat(LongStream.generate(() -> allowance.reserveRelisting(150_000, nowNanos))
                        .limit(5))
                .containsExactly(1500L, 3000L, 4500L, 5000L, 5000L);
        assertThat(allowance.reserveRelisting(20, nowNanos)).isEqualTo(10);
        assertThat(allowance.reserveRelisting(1000, nowNanos + 5_000_000_000L)).isEqualTo(10);
    }
}

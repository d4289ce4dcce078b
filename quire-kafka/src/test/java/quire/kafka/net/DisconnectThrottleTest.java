package quire.kafka.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DisconnectThrottleTest {
    private final DisconnectThrottle disconnects = new DisconnectThrottle(() -> true, 0);

    private record Life(long opened, long closed) {}

    @Test
    void aClientThatIsServedSoonStopsWaitingForItsBackOff() {
        List<Life> lives = lives(0, true);

        assertThat(lives).filteredOn(life -> life.closed() < 4000).hasSizeGreaterThanOrEqualTo(5);
        for (int i = 1; i < lives.size(); i++) {
            long away = lives.get(i).opened() - lives.get(i - 1).closed();
            assertThat(away).isLessThanOrEqualTo(lives.get(i).opened() < 20_000 ? 1000 : 0);
        }
        assertThat(lives).allMatch(life -> life.closed() - life.opened() <= 10_000);
    }

    @Test
    @ExpectedToFail("The node can't tell a split from a lost quorum, where such a gap only stalls the client")
    void aClientThatIsServedStillHasToAskAnotherNodeNowAndThen() {
        List<Life> lives = lives(0, true);

        // It asks this node for leaders for as long as it has a connection to it.
        assertThat(lives.getLast().opened())
                .isGreaterThan(lives.get(lives.size() - 2).closed());
    }

    @Test
    void aClientThatIsNotServedIsSentAwaySooner() {
        assertThat(lives(0, false)).allMatch(life -> life.closed() - life.opened() <= 3000);
    }

    @Test
    void afterACalmTheTriesComeQuicklyAgain() {
        lives(0, true);

        assertThat(lives(200_000, true))
                .filteredOn(life -> life.closed() < 204_000)
                .hasSizeGreaterThanOrEqualTo(5);
    }

    /** In milliseconds, for two minutes, of a client that backs off like librdkafka and is refused all the time. */
    private List<Life> lives(long start, boolean isServed) {
        List<Life> lives = new ArrayList<>();
        long opened = start;
        for (long backOff = 100; opened < start + 120_000; backOff = Math.min(2 * backOff, 10_000)) {
            long now = opened;
            while (!disconnects.mayDismiss(MILLISECONDS.toNanos(opened), isServed, MILLISECONDS.toNanos(now))) {
                now += 10;
            }
            lives.add(new Life(opened, now));
            opened = Math.max(now, opened + backOff);
        }
        return lives;
    }
}

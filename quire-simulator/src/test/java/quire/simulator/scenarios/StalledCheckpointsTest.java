package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A leader whose store takes no more appends has no entry to lag with, and must make way all the same. */
class StalledCheckpointsTest extends OneJournalStory {
    @Test
    void writesGoOnWhileTheLeadersStorageThreadIsStuck() {
        a.stallStorageThread();

        for (int i = 0; i < 600; i++) {
            Duration start = cluster.elapsed();
            for (var attempt = orders.produce("x".repeat(500)); ; attempt = orders.produce("x".repeat(500))) {
                attempt.awaitOutcome();
                if (attempt.wasAcknowledged()) {
                    break;
                }
                assertThat(cluster.elapsed().minus(start))
                        .as("the wait for write %d, led by %s, in sync %s", i, orders.leader(), orders.inSync())
                        .isLessThan(ofSeconds(60));
                cluster.runFor(ofSeconds(1));
            }
            assertThat(cluster.elapsed().minus(start)).isLessThan(ofSeconds(10));
        }
    }

    @Test
    void aFollowerWhoseStorageThreadIsStuckIsLeftOutUntilItGoesOn() {
        c.stallStorageThread();
        orders.fill(600);
        // Acknowledgements bring the news, and an idle journal has none.
        cluster.runFor(ofSeconds(3));
        var _ = orders.produce("next").awaitOutcome();
        orders.awaitInSync(a, b);
        cluster.runFor(ofSeconds(1));
        long changes = c.diskChanges();

        orders.fill(100);
        assertThat(c.diskChanges() - changes).isLessThan(10);

        c.resumeStorageThread();
        orders.awaitInSync(a, b, c);
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SuspicionTest extends OneJournalStory {
    @Test
    void aDeadLeaderIsSuspectUntilItsSuccessorIsKnown() {
        a.kill();

        var leader = breakConnectionToA()
                .thenApply(_ -> b.broker()
                        .cluster()
                        .topology()
                        .journal(orders.journal())
                        .leader());

        assertThat(cluster.await(leader)).isIn(b.id(), c.id());
        assertThat(b.broker().suspects()).isEmpty();
    }

    @Test
    void aNodeThatAnswersIsClearedAtOnce() {
        var verdict = breakConnectionToA();

        cluster.runFor(ofMillis(100));

        assertThat(verdict).isDone();
    }

    @Test
    void nobodyWaitsLongOnANodeThatOnlyThisOneCannotReach() {
        cluster.network().cut(a, b);
        var verdict = breakConnectionToA();

        cluster.runFor(ofMillis(500));
        assertThat(verdict).isNotDone();
        cluster.runFor(ofMillis(700));
        assertThat(verdict).isDone();
    }

    private CompletableFuture<Void> breakConnectionToA() {
        b.broker().onBroken(requireNonNull(orders.row().memberOn(a.id())));
        return requireNonNull(b.broker().suspects().get(a.id()));
    }
}

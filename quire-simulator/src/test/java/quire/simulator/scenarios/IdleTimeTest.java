package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.simulator.SimulatedNode;

/** Waits in journals that nobody writes to, through a stop of all nodes. */
class IdleTimeTest extends SqsStory {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVisibilityTimeoutThatHasEndedStaysEnded(boolean isClean) {
        send("job", 1);
        receive(1, 60_000);
        cluster.runFor(ofSeconds(62));

        cluster.nodes().forEach(isClean ? SimulatedNode::stopCleanly : SimulatedNode::losePower);
        cluster.healAndSettle();

        assertThat(receive(1, 60_000)).hasSize(1);
    }

    @Test
    void oneThatIsRunningGoesOnWhereItWasEvenAfterAMove() {
        send("job", 1);
        receive(1, 120_000);
        moveQueue();
        cluster.runFor(ofSeconds(80));

        cutPower();

        assertThat(receive(1, 0)).isEmpty();
        cluster.runFor(ofSeconds(41));
        assertThat(receive(1, 0)).hasSize(1);
    }

    @Test
    void soDoesTheBackOffOfAGroupThatHasNoWorker() {
        configure(QueueSettings.BACKOFF_MS, "120000");
        assertThat(take(worker, 3)).hasSize(3);
        say(0, 3, Acknowledgement.Type.RELEASE);
        desk().leave(worker);
        cluster.runFor(ofSeconds(40));
        cutPower();
        cluster.runFor(ofSeconds(40));

        cutPower();

        assertThat(takeAndLeave()).isEmpty();
        cluster.runFor(ofSeconds(42));
        assertThat(take(new QueueWorker("g", "member"), 3)).hasSize(3);
    }

    @Test
    void aJournalRestsOnceNoWaitIsLeft() {
        send("job", 1);
        receive(1, HOUR_MILLIS);
        delete(0);
        cluster.runFor(ofSeconds(20));
        long end = queue.leader().statusOf(queue).committedEnd();

        cluster.runFor(ofSeconds(20));

        assertThat(queue.leader().statusOf(queue).committedEnd()).isEqualTo(end);
    }

    private void cutPower() {
        cluster.nodes().forEach(SimulatedNode::losePower);
        cluster.healAndSettle();
    }
}

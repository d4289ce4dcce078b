package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.broker.ServingState;
import quire.protocol.ControlMessage;

class RollingRestartTest extends OneJournalStory {
    @Test
    void aResignationThatTheOldControllerNeverHeardIsRepeatedToTheNewAtOnce() {
        var requests = cluster.network().hold(envelope -> envelope.message() instanceof ControlMessage.AboutJournal);
        a.broker().beginStop();
        cluster.runUntil(() -> requests.size() > 0, ofSeconds(1));
        requests.close();

        a.broker()
                .receive(
                        requireNonNull(cluster.topology()
                                        .node(cluster.activeController().id()))
                                .member(),
                        newControllersPing());

        cluster.runUntil(() -> orders.row().leader() != a.id(), ofMillis(100));
    }

    @Test
    void aNewProcessFollowsForAMomentBeforeCommitsWaitForIt() {
        orders.produce("paid").awaitAcknowledged();
        restartC();

        cluster.runFor(ofMillis(600));

        assertThat(c.statusOf(orders).end()).isEqualTo(a.statusOf(orders).end());
        assertThat(orders.inSync()).containsExactlyInAnyOrder(a, b);
        orders.awaitInSync(a, b, c);
    }

    @Test
    void aNewProcessJoinsAtOnceIfTheJournalCannotCommitWithoutIt() {
        restartC();
        b.kill();

        var shipped = orders.produce("shipped");

        cluster.runUntil(shipped::wasAcknowledged, ofMillis(600));
    }

    private void restartC() {
        c.kill();
        orders.awaitInSync(a, b);
        c.start();
        cluster.runUntil(() -> c.broker().servingState() == ServingState.SERVING, ofSeconds(5));
    }

    private ControlMessage.Ping newControllersPing() {
        var known = a.broker().cluster();
        return new ControlMessage.Ping(known.clusterId(), Integer.MAX_VALUE, known.position(), 0);
    }
}

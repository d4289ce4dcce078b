package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class BusyEnginesTest {
    private final SimulatedCluster cluster = SimulatedCluster.withNodes(3).start();

    @Test
    void theControllerOfThreeNodesStaysWhenBothOtherEnginesAnswerASecondLate() {
        cluster.runFor(ofSeconds(2));
        SimulatedNode controller = cluster.activeController();

        var answers = cluster.network().hold(envelope -> envelope.from() != controller.id());
        cluster.runFor(ofMillis(1200));
        answers.deliver();
        cluster.runFor(ofSeconds(5));

        assertThat(cluster.activeController()).isSameAs(controller);
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.broker.ServingState;
import quire.model.Outcome;
import quire.simulator.SimulatedNode;

/** A leader that hears some node, but no controller, is never told that it has been deposed. */
class MinoritySplitTest extends OneJournalStory {
    @Test
    void anIdleLeaderOnTheSmallSideStopsServing() {
        splitOff(a, b);

        cluster.runUntil(() -> orders.ledBy(a) == null, ofSeconds(5));

        assertThat(a.broker().servingState()).isEqualTo(ServingState.CONTROLLER_UNREACHABLE);
        assertThat(a.broker().hasStoodDown(orders.journal())).isTrue();
    }

    @Test
    void producersOnTheSmallSideAreToldToLookForTheLeader() {
        splitOff(a, b);
        orders.produceVia(a, "caught");
        cluster.runFor(ofSeconds(5));

        for (int retry = 0; retry < 10; retry++) {
            assertThat(orders.ledBy(a)).isNull();
            assertThat(orders.produceVia(a, "retry " + retry).awaitOutcome()).isEqualTo(Outcome.NOT_LEADER);
            cluster.runFor(ofSeconds(1));
        }
    }

    @Test
    void aLeaderThatHearsPingsButGetsNoMetadataStopsServingToo() {
        cluster.network().holdMetadataFor(a);
        cluster.nodes().stream()
                .filter(node -> node != a)
                .forEach(node -> cluster.network().cutOneWay(a, node));
        orders.awaitLeaderOtherThan(a);

        cluster.runUntil(() -> orders.ledBy(a) == null, ofSeconds(6));
    }

    @Test
    void withoutControllersAHealthyJournalIsServedThroughout() {
        var led = orders.ledBy(a);
        killControllers();

        for (int second = 0; second < 30; second++) {
            cluster.runFor(ofSeconds(1));
            assertThat(orders.ledBy(a)).isNotNull().isSameAs(led);
        }
    }

    @Test
    void aLeaderThatStoodDownGoesOnInItsEpochOnceItsFollowersAnswer() {
        int epoch = orders.row().epoch();
        killControllers();
        cluster.network().cut(a, c);
        cluster.runUntil(() -> orders.ledBy(a) == null, ofSeconds(5));

        cluster.network().mend(a, c);
        cluster.runUntil(() -> orders.ledBy(a) != null, ofSeconds(1));

        orders.produce("paid").awaitAcknowledged();
        assertThat(orders.row().epoch()).isEqualTo(epoch);
    }

    private void killControllers() {
        cluster.nodes().stream().filter(SimulatedNode::isController).forEach(SimulatedNode::kill);
    }

    private void splitOff(SimulatedNode... nodes) {
        List<SimulatedNode> few = List.of(nodes);
        cluster.nodes().stream()
                .filter(node -> !few.contains(node))
                .forEach(other -> few.forEach(node -> cluster.network().cut(node, other)));
    }
}

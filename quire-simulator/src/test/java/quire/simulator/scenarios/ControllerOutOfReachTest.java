package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quire.simulator.SimulatedNode;

/**
 * Only the active controller's own links fail, and it still reaches the other controllers. The journal's replicas reach each
 * other, their clients and the other controllers throughout.
 */
class ControllerOutOfReachTest extends OneJournalStory {
    private void assertWritesGoOnAfterCuttingTheControllerFrom(List<SimulatedNode> nodes) {
        orders.produce("paid").awaitAcknowledged();
        SimulatedNode controller = cluster.activeController();

        nodes.forEach(node -> cluster.network().cut(controller, node));
        cluster.runFor(ofSeconds(10));

        assertThat(orders.row().hasLeader())
                .as("10 s after the cut, the journal has a leader: %s", orders.row())
                .isTrue();
        assertThat(orders.produce("shipped").awaitAcknowledged()).isEqualTo(1);
    }

    @Test
    void aControllerThatReachesOnlyTheOtherControllersDoesNotStopTheCluster() {
        assertWritesGoOnAfterCuttingTheControllerFrom(List.of(a, b, c));
    }

    @Test
    void aControllerThatLosesTwoOfAJournalsReplicasDoesNotStopIt() {
        assertWritesGoOnAfterCuttingTheControllerFrom(List.of(a, b));
    }

    @Test
    void aControllerThatHasLostOnlyItsPeerPortGivesWay() {
        SimulatedNode controller = cluster.activeController();

        cluster.nodes().forEach(node -> cluster.network().cutPeerPort(controller, node));

        assertWritesGoOnUnderOneController();
        assertThat(cluster.activeController()).isNotSameAs(controller);
    }

    @Test
    void aControllerThatLosesItsPeerPortIsFencedNearlyAsSoonAsAnyNode() {
        cluster.runFor(ofSeconds(2));
        SimulatedNode controller = cluster.activeController();
        cluster.nodes().forEach(node -> cluster.network().cutPeerPort(controller, node));

        cluster.runUntil(
                () -> !a.broker()
                        .cluster()
                        .topology()
                        .isRunning(controller.broker().self()),
                ofMillis(2200));
    }

    @Test
    void aPauseOfAllTheOtherNodesFencesNobody() {
        cluster.runFor(ofSeconds(2));
        int epoch = orders.row().epoch();
        SimulatedNode controller = cluster.activeController();
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(node -> node != controller).toList();

        others.forEach(SimulatedNode::pause);
        cluster.runFor(ofSeconds(1));
        others.forEach(SimulatedNode::resume);
        cluster.runFor(ofSeconds(10));

        assertThat(orders.row().epoch()).isEqualTo(epoch);
    }

    @Test
    void aControllerThatWasCutOffBeforeItWasElectedGivesWay() {
        SimulatedNode first = cluster.activeController();
        for (SimulatedNode voter : cluster.nodes().subList(0, 3)) {
            if (voter != first) {
                List.of(a, b).forEach(node -> cluster.network().cut(voter, node));
            }
        }

        cluster.deposeController();

        assertWritesGoOnUnderOneController();
        assertThat(cluster.activeController()).isSameAs(first);
    }

    @Test
    void aControllerThatLosesOneReplicaAfterAnotherHasDiedGivesWay() {
        a.kill();
        cluster.runFor(ofSeconds(5));

        cluster.network().cut(cluster.activeController(), b);

        assertWritesGoOnUnderOneController();
    }

    @Test
    void aControllerThatLosesAReplicaWhileTheOtherTwoAreCutApartGivesWay() {
        cluster.network().cut(cluster.activeController(), a);
        cluster.network().cut(b, c);

        assertWritesGoOnUnderOneController();
    }

    @Test
    void twoControllersWithoutPeerPortsDoNotKeepTheTurnBetweenThem() {
        SimulatedNode controller = cluster.activeController();
        SimulatedNode next = cluster.node((controller.id() + 1) % 3);
        for (SimulatedNode node : cluster.nodes()) {
            cluster.network().cutPeerPort(controller, node);
            cluster.network().cutPeerPort(next, node);
        }
        cluster.runFor(ofSeconds(20));

        assertWritesGoOnUnderOneController();
    }

    @Test
    void nodesThatNobodyReachesAreFencedAsSoonAsEverByTheSameController() {
        SimulatedNode controller = cluster.activeController();

        a.pause();
        b.pause();
        cluster.runUntil(() -> orders.row().leader() == c.id(), ofSeconds(2));
        cluster.runFor(ofSeconds(20));

        assertThat(cluster.activeController()).isSameAs(controller);
    }

    private void assertWritesGoOnUnderOneController() {
        cluster.runFor(ofSeconds(8));
        SimulatedNode settled = cluster.activeController();
        for (int second = 0; second < 20; second++) {
            assertThat(orders.produce("paid").awaitAcknowledged()).isEqualTo(second);
            assertThat(cluster.activeController()).isSameAs(settled);
            cluster.runFor(ofSeconds(1));
        }
    }
}

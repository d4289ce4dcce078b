package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** One journal on nodes A (its leader), B and C. The controllers are three other nodes, so they outlive its faults. */
abstract class OneJournalStory {
    final SimulatedCluster cluster;
    final SimulatedPartition orders;
    final SimulatedNode a;
    final SimulatedNode b;
    final SimulatedNode c;

    OneJournalStory() {
        this(SimulatedCluster.withNodes(6));
    }

    OneJournalStory(Blueprint sixNodes) {
        cluster = sixNodes.start();
        orders = cluster.createPartitionOn("orders", Map.of(), cluster.nodes().subList(3, 6));
        a = orders.leader();
        b = orders.followers().getFirst();
        c = orders.followers().getLast();
    }

    void assertItKeepsWaiting() {
        cluster.runFor(ofSeconds(15));
        assertThat(orders.row().hasLeader()).isFalse();
    }

    /** Checks that the journal waits for a node and says so, and then has the operator end the wait. */
    void giveUpOn(SimulatedNode absent) {
        assertItKeepsWaiting();
        assertThat(cluster.topology().waitingFor(orders.row())).contains("`quire node lost " + absent.id() + "`");
        absent.declareLost();
    }
}

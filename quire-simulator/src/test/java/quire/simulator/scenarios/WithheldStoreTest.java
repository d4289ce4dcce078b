package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.NodeInfo;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** A node starts, and can't read the last message of its log. Nodes 0 to 2 are the controllers. */
class WithheldStoreTest {
    @Test
    void theWordOfALeaderThatHasSinceDiedCountsForNothing() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(3).start();
        SimulatedPartition orders = cluster.createPartition("orders");
        SimulatedNode struck = orders.followers().getFirst();
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(node -> node != struck).toList();
        cluster.runFor(ofSeconds(6));
        orders.produce("precious").awaitAcknowledged();
        struck.kill();
        struck.damageDisk(disk -> disk.breakSectorHolding("precious"));
        cluster.runFor(ofSeconds(10));
        long changes = struck.diskChanges();

        struck.start();
        cluster.runFor(ofSeconds(2));
        others.forEach(SimulatedNode::kill);
        cluster.runFor(ofSeconds(30));

        assertThat(struck.diskChanges()).isEqualTo(changes);
    }

    /** The journal came to node 3 after the controllers' backups were made, and their stores are gone. */
    @Test
    void theOnlyLogIsKeptThoughRestoredMetadataGivesItsNodeNoJournal() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(4).start();
        List<SimulatedNode> controllers = List.copyOf(cluster.nodes().subList(0, 3));
        SimulatedNode last = cluster.node(3);
        SimulatedPartition orders = cluster.createPartition("orders");
        orders.produce("ordered").awaitAcknowledged();
        last.setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(() -> last.replicasHeld() == 0, ofSeconds(300));
        Runnable rollBack = cluster.backUpControllers();
        last.setDuty(NodeInfo.Duty.NORMAL);
        cluster.node(2).setDuty(NodeInfo.Duty.DECOMMISSION);
        cluster.runUntil(() -> cluster.node(2).replicasHeld() == 0, ofSeconds(300));
        cluster.runFor(ofSeconds(6));
        orders.produce("precious").awaitAcknowledged();

        cluster.nodes().forEach(SimulatedNode::kill);
        last.damageDisk(disk -> disk.breakSectorHolding("precious"));
        long changes = last.diskChanges();
        rollBack.run();
        controllers.forEach(SimulatedNode::wipeDisk);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));

        assertThat(last.diskChanges()).isEqualTo(changes);
        last.failReadsAt(-1);
        cluster.runFor(ofSeconds(20));
        cluster.acceptLossAtController();
        cluster.runFor(ofSeconds(3));
        cluster.heal();
        cluster.runFor(ofSeconds(15));
        cluster.administer(new AdminCommand.AcceptLoss(orders.journal()));
        cluster.runFor(ofSeconds(15));
        assertThat(orders.consumeAll()).containsExactly("ordered", "precious");
    }

    @Test
    @ExpectedToFail("One log elects nobody, and neither node gives up its sector until somebody leads")
    void twoNodesReturnByThemselvesFromAnOutageThoughTheirSectorsStayUnreadable() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(6).start();
        var orders =
                cluster.createPartitionOn("orders", Map.of(), cluster.nodes().subList(3, 6));
        List<SimulatedNode> replicas = orders.replicas();
        List<SimulatedNode> struck = orders.followers();
        cluster.runFor(ofSeconds(6));
        orders.produce("precious").awaitAcknowledged();
        cluster.runUntil(
                () -> struck.stream()
                        .noneMatch(node -> node.filesHolding("precious").isEmpty()),
                ofSeconds(1));

        replicas.forEach(SimulatedNode::kill);
        struck.forEach(node -> node.damageDisk(disk -> disk.breakSectorHolding("precious")));
        replicas.forEach(SimulatedNode::start);
        cluster.runFor(ofSeconds(60));

        assertThat(struck).allMatch(node -> node.broker().status().notReady().isEmpty());
        assertThat(orders.consumeAll()).containsExactly("precious");
    }
}

package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

/** One batch is damaged in the only copy of a groups' shard, and an operator accepts that. */
class DamagedShardTest {
    @Test
    void theRowsBeforeItStay() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(6).start();
        SimulatedPartition shard = shardOf(cluster);
        List<String> written = shard.fill(100);

        acceptDamageNear(written.get(50), cluster, shard);

        DiskTroubleTest.assertJustOneIsGivenUp(written, shard.consumeAll());
    }

    private static SimulatedPartition shardOf(SimulatedCluster cluster) {
        return cluster.createTopic(Topic.GROUPS, 6, Map.of()).stream()
                .filter(shard -> shard.followers().stream()
                                .filter(SimulatedNode::isController)
                                .count()
                        < 2)
                .findFirst()
                .orElseThrow();
    }

    private static void acceptDamageNear(String row, SimulatedCluster cluster, SimulatedPartition shard) {
        cluster.runFor(ofSeconds(10));
        SimulatedNode survivor = shard.leader();
        shard.followers().forEach(SimulatedNode::wipeDisk);
        String file = survivor.filesHolding(row).getFirst();
        survivor.damageDisk(disk -> {
            disk.flipBit(file, 4000);
            return "flipped a bit";
        });
        cluster.heal();
        cluster.runFor(ofSeconds(20));
        cluster.administer(new AdminCommand.AcceptLoss(shard.journal()));
        cluster.healAndSettle();
    }
}

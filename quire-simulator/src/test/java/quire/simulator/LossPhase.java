package quire.simulator;

import java.util.List;

/** A journal loses acknowledged messages, so that the rest of a schedule runs on a cluster whose operator has accepted that. */
final class LossPhase {
    private LossPhase() {}

    /** One replica misses some writes, and then the others lose their disks. Sometimes it does too. */
    static void run(SimulatedCluster cluster, Operator operator) {
        World world = cluster.world;
        RandomStream random = world.stream("early loss");
        world.note(() -> "PHASE a journal loses its disks");
        world.runFor(random.between(World.SECOND, 6 * World.SECOND));
        List<SimulatedNode> replicas = random.oneOf(cluster.partitions()).replicas();
        SimulatedNode laggard = random.oneOf(replicas);
        laggard.kill();
        world.runFor(random.between(2 * World.SECOND, 6 * World.SECOND));
        operator.expectLoss();
        replicas.stream().filter(node -> node != laggard || random.chance(0.3)).forEach(SimulatedNode::wipeDisk);
    }
}

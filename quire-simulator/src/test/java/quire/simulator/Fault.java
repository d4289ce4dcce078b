package quire.simulator;

import static java.time.Duration.ofMillis;

import java.time.Duration;
import java.util.List;

/** What can befall one node. While it is the only fault, every partition must take writes again within ten seconds. */
enum Fault {
    KILL,
    CLEAN_STOP,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    /** It hears the others, but they don't hear it. */
    MUTE,
    DEAF,
    ONE_WAY_CUT,
    TWO_NODE_CUT,
    SLOW_DISK,
    FULL_DISK,
    LARGE_PACKETS_LOST,
    CONTROLLER_CHANGE;

    /** Returns what ends it. */
    Runnable strike(SimulatedCluster cluster, SimulatedNode node) {
        RandomStream random = cluster.world.stream("faults' details");
        SimulatedNetwork network = cluster.network();
        List<SimulatedNode> others =
                cluster.nodes().stream().filter(other -> other != node).toList();
        SimulatedNode peer = random.oneOf(others);
        switch (this) {
            case KILL -> node.kill();
            case CLEAN_STOP -> node.stopCleanly(node.id() % 3 * 400L);
            case POWER_LOSS -> node.losePowerMidWrite();
            case PAUSE -> node.pause();
            case ISOLATION -> cluster.isolate(node);
            case MUTE -> others.forEach(other -> network.cutOneWay(node, other));
            case DEAF -> others.forEach(other -> network.cutOneWay(other, node));
            case ONE_WAY_CUT -> network.cutOneWay(node, peer);
            case TWO_NODE_CUT -> network.cut(node, peer);
            case SLOW_DISK -> node.slowDisk(ofMillis(random.between(50, 8000)));
            case FULL_DISK -> node.fillDisk(random.between(1, 100_000));
            case LARGE_PACKETS_LOST -> network.loseLargeMessages(node, true);
            case CONTROLLER_CHANGE -> cluster.deposeController();
        }
        return switch (this) {
            case KILL, POWER_LOSS -> node::start;
            case CLEAN_STOP -> node::startOnceStopped;
            case PAUSE -> node::resume;
            case ISOLATION, MUTE, DEAF -> () -> others.forEach(other -> network.mend(node, other));
            case ONE_WAY_CUT, TWO_NODE_CUT -> () -> network.mend(node, peer);
            case SLOW_DISK -> () -> node.slowDisk(Duration.ZERO);
            case FULL_DISK -> node::freeDisk;
            case LARGE_PACKETS_LOST -> () -> network.loseLargeMessages(node, false);
            case CONTROLLER_CHANGE -> () -> {};
        };
    }
}

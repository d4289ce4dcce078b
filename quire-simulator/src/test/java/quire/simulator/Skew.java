package quire.simulator;

import java.util.List;

/** Writes steadily to a few partitions, heavily enough for them to be hot, or else only for their commits to be timed. */
public final class Skew {
    private static final long HOT_GAP = 8 * World.MILLI;
    private static final long QUIET_GAP = 40 * World.MILLI;
    private static final String TEXT = "x".repeat(200);

    private final World world;
    private final List<SimulatedPartition> partitions;
    private final long gap;
    private boolean stopped;

    private Skew(SimulatedCluster cluster, List<SimulatedPartition> partitions, long gap) {
        this.world = cluster.world;
        this.partitions = partitions;
        this.gap = gap;
        write();
    }

    public static Skew hot(SimulatedCluster cluster, List<SimulatedPartition> partitions) {
        return new Skew(cluster, partitions, HOT_GAP);
    }

    public static Skew quiet(SimulatedCluster cluster, List<SimulatedPartition> partitions) {
        return new Skew(cluster, partitions, QUIET_GAP);
    }

    public void stop() {
        stopped = true;
    }

    private void write() {
        if (!stopped) {
            world.after(gap, this::write);
            partitions.forEach(partition -> partition.claimants().forEach(node -> partition.produceVia(node, TEXT)));
        }
    }
}

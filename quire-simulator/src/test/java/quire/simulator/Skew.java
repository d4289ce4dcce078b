package quire.simulator;

import java.util.List;

/** Writes steadily to a few partitions, heavily enough for the controller to balance by load. */
public final class Skew {
    private static final long GAP = 40 * World.MILLI;
    private static final String TEXT = "x".repeat(200);

    private final World world;
    private final List<SimulatedPartition> hot;
    private boolean stopped;

    public Skew(SimulatedCluster cluster, List<SimulatedPartition> hot) {
        this.world = cluster.world;
        this.hot = hot;
        write();
    }

    public void stop() {
        stopped = true;
    }

    private void write() {
        if (!stopped) {
            world.after(GAP, this::write);
            hot.forEach(partition -> partition.claimants().forEach(node -> partition.produceVia(node, TEXT)));
        }
    }
}

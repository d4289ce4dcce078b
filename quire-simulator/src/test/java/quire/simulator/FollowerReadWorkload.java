package quire.simulator;

import java.util.List;

/** Fetches from whichever nodes offer to serve a hot partition as its followers, rightly or not. */
final class FollowerReadWorkload implements Workload {
    private final SimulatedCluster cluster;
    private final RandomStream random;
    private final long meanGap;
    private int run;

    FollowerReadWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.random = cluster.world.stream("follower reads");
        this.meanGap = random.between(20 * World.MILLI, 300 * World.MILLI);
    }

    @Override
    public void start() {
        if (!cluster.nodes().getFirst().rack().isEmpty()) {
            keepFetching(++run);
        }
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepFetching(int thisRun) {
        if (thisRun != run) {
            return;
        }
        cluster.world.after((long) (meanGap * random.nextExponential()), () -> keepFetching(thisRun));
        cluster.nodes().stream().filter(SimulatedNode::isRunning).forEach(this::fetchAt);
    }

    private void fetchAt(SimulatedNode node) {
        List<SimulatedPartition> offered = cluster.partitions().stream()
                .filter(each -> node.broker().followed(each.routeAt(node).journal()) != null)
                .toList();
        if (!offered.isEmpty()) {
            SimulatedPartition partition = random.oneOf(offered);
            long end = partition.history.nextOffset();
            long offset = random.chance(0.5) ? Math.max(0, end - 1) : random.nextLong(0, end + 1);
            var _ = partition.fetchFromFollower(node, offset, (int) random.between(1, 20_000));
        }
    }
}

package quire.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;

/** What producers and consumers that send Kafka's bytes have in common: a connection to each node, and a belief about each leader. */
abstract class WireClient {
    private static final long BACKOFF = 100 * World.MILLI;

    private record Leader(int node, int epoch) {}

    final SimulatedCluster cluster;
    final World world;
    final RandomStream random;

    private final String software;
    private final Map<Integer, WireConnection> connections = new TreeMap<>();
    private final Map<SimulatedPartition, Leader> leaders = new HashMap<>();
    private boolean isClosed;

    WireClient(SimulatedCluster cluster, RandomStream random, String software) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = random;
        this.software = software;
        world.after(0, this::tick);
    }

    /** Called once for each back-off. */
    abstract void tryAgain();

    /** It will soon have nothing left to do. */
    abstract void finish();

    abstract Optional<String> unfinished();

    private void tick() {
        if (!isClosed) {
            connections.values().removeIf(connection -> !connection.isUsable());
            tryAgain();
            world.after(BACKOFF, this::tick);
        }
    }

    /** Whatever is under way. */
    void hangUp() {
        List.copyOf(connections.values()).forEach(WireConnection::close);
    }

    void close() {
        isClosed = true;
        hangUp();
    }

    /** Its checks end with a partition's promises. */
    static boolean isServed(SimulatedPartition partition) {
        return partition.exists() && partition.keepsPromises();
    }

    /** Any node's metadata may be stale, and a paused node gives none. */
    void askForLeader(SimulatedPartition partition) {
        SimulatedNode node = random.oneOf(cluster.nodes());
        if (node.process() instanceof NodeProcess process && process.isAwake()) {
            Route route = partition.routeAt(node);
            List<JournalRow> rows = process.broker.cluster().topology().journals();
            if (route.journal() < rows.size()) {
                JournalRow row = rows.get(route.journal());
                learnLeader(partition, row.leader(), route.clientEpoch(row.epoch()));
            }
        }
    }

    /** A client never goes back to an earlier epoch. */
    void learnLeader(SimulatedPartition partition, int node, int epoch) {
        if (epoch > leaderEpoch(partition)) {
            leaders.put(partition, new Leader(node, epoch));
        }
    }

    int leaderEpoch(SimulatedPartition partition) {
        return leaders.get(partition) instanceof Leader leader ? leader.epoch() : -1;
    }

    /** Null if it knows of no leader that is running. */
    @Nullable
    WireConnection connectionFor(SimulatedPartition partition) {
        if (isClosed || !(leaders.get(partition) instanceof Leader leader) || leader.node() == JournalRow.NOBODY) {
            return null;
        }
        if (connections.get(leader.node()) instanceof WireConnection open) {
            return open.isUsable() ? open : null;
        }
        return cluster.node(leader.node()).process() instanceof NodeProcess process
                ? connections.computeIfAbsent(leader.node(), _ -> new WireConnection(world, random, process, software))
                : null;
    }
}

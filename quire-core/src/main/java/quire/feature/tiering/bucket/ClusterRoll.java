package quire.feature.tiering.bucket;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quire.feature.tiering.state.Tiers;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.partition.JournalState;

/**
 * What a node knows of its cluster when it decides whether its prefix is the cluster's.
 *
 * @param nodes by id, without those that have been declared lost
 * @param electors the nodes that choose the prefix at first
 * @param votesToFound how many of those must have marked it
 * @param marksToJoin how many nodes of any kind must have marked it, even if it names the cluster already: 0.2.0 let any one node write that
 * @param hasPlace whether this node knows that the cluster keeps messages or their backups in a bucket, so that no other may be chosen
 */
public record ClusterRoll(
        Member self,
        Map<Integer, Entry> nodes,
        Set<Integer> electors,
        int votesToFound,
        int marksToJoin,
        boolean hasPlace) {

    /** @param incarnation its latest; empty if its release leaves no {@linkplain RunMarks mark of each run} */
    public record Entry(OptionalLong incarnation, boolean isRunning) {}

    /**
     * Where the metadata shows that no prefix has been claimed, most controllers choose one, since two majorities of the same controllers always meet.
     * It can't show that below cluster version 4, nor once there are journals, since the record may be late or have been lost. Then every node must agree,
     * which includes any that uses another prefix already.
     */
    public static ClusterRoll of(Member self, ClusterState cluster, Stream<JournalState> replicas) {
        Topology topology = cluster.topology();
        Map<Integer, Entry> nodes = new TreeMap<>();
        for (NodeInfo node : topology.nodes().values()) {
            if (!node.isLost()) {
                OptionalLong run = cluster.versions().newestOf(node.id()) >= 4
                        ? OptionalLong.of(node.member().incarnation())
                        : OptionalLong.empty();
                nodes.put(node.id(), new Entry(run, node.isRunning()));
            }
        }
        boolean hasPlace = hasPlace(cluster, replicas);
        Set<Integer> electors = new TreeSet<>(cluster.controllers().idsOr(List.copyOf(nodes.keySet())));
        if (cluster.versions().allows(4)
                && !cluster.hasBucket()
                && topology.journals().isEmpty()) {
            return new ClusterRoll(self, nodes, electors, electors.size() / 2 + 1, 2, hasPlace);
        }
        electors.removeIf(topology::isLost);
        electors.addAll(nodes.keySet());
        return new ClusterRoll(self, nodes, electors, electors.size(), 2, hasPlace);
    }

    boolean isRunning(int node) {
        return nodes.get(node) instanceof Entry entry && entry.isRunning();
    }

    /** A cluster without journals has nothing to lose by going elsewhere. */
    private static boolean hasPlace(ClusterState cluster, Stream<JournalState> replicas) {
        return (cluster.hasBucket() && !cluster.topology().journals().isEmpty())
                || replicas.anyMatch(state -> state.machine(Tiers.TYPE).uploadedBytes() > 0);
    }
}

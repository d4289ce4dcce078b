package quire.feature.tiering.bucket;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import quire.feature.tiering.state.Tiers;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Topology;
import quire.partition.JournalState;

/**
 * What a node knows of its cluster when it decides whether its prefix is the cluster's.
 *
 * @param electors the nodes that choose the prefix at first
 * @param votesToFound how many of those must have marked it
 * @param marksToJoin how many nodes of any kind must have marked it, even if it names the cluster already: 0.2.0 let any one node write that
 * @param hasUploads whether this node knows that the cluster has put messages in a bucket
 */
public record ClusterRoll(
        int self, Set<Integer> nodes, Set<Integer> electors, int votesToFound, int marksToJoin, boolean hasUploads) {

    /** The controllers elect, since they stay the same while nodes join, and two majorities of them always meet. */
    public static ClusterRoll of(int self, ClusterState cluster, Stream<JournalState> replicas) {
        boolean hasUploads =
                replicas.anyMatch(state -> state.machine(Tiers.TYPE).uploadedBytes() > 0);
        Topology topology = cluster.topology();
        Set<Integer> nodes = topology.nodes().keySet();
        Set<Integer> electors = Set.copyOf(cluster.controllers().idsOr(List.copyOf(nodes)));
        return new ClusterRoll(self, nodes, electors, electors.size() / 2 + 1, 2, hasUploads);
    }
}

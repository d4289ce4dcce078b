package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quire.model.JournalKind;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/** Chooses nodes for replicas: across racks, on the least loaded, and so that one node's loss spreads over many. */
public final class ReplicaPlacer {
    private final Topology topology;
    private final Int2IntOpenHashMap replicas = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap led = new Int2IntOpenHashMap();
    private final Map<List<Integer>, Integer> sharedJournals = new HashMap<>();

    /** By leader and follower. One link carries only so much, so hot journals should seldom meet on one. */
    private final Map<List<Integer>, Integer> feeds = new HashMap<>();

    public ReplicaPlacer(Topology topology) {
        this.topology = topology;
        topology.journals().forEach(row -> count(row, 1));
    }

    int replicasOn(int node) {
        return replicas.get(node);
    }

    /** Needs at least three candidates. */
    public JournalRow newJournal(int id, List<NodeInfo> candidates) {
        NodeInfo leader = Collections.min(
                candidates,
                Comparator.comparingInt((NodeInfo node) -> led.get(node.id()))
                        .thenComparingInt(node -> replicasOn(node.id())));
        List<NodeInfo> chosen = new ArrayList<>(List.of(leader));
        while (chosen.size() < JournalRow.COPIES) {
            chosen.add(bestBeside(chosen.stream().map(NodeInfo::id).toList(), candidates)
                    .orElseThrow());
        }
        JournalRow row = new JournalRow(
                id,
                1,
                1,
                leader.id(),
                chosen.stream().map(NodeInfo::id).toList(),
                chosen.stream().map(NodeInfo::member).toList(),
                JournalRow.NOBODY,
                0,
                JournalKind.QUIET);
        count(row, 1);
        return row;
    }

    Optional<NodeInfo> bestBeside(List<Integer> others, List<NodeInfo> candidates) {
        return candidates.stream()
                .filter(node -> !others.contains(node.id()))
                .min(Comparator.comparingLong((NodeInfo node) -> sharingRack(node, others, topology))
                        .thenComparingInt(node -> replicasOn(node.id()))
                        .thenComparingInt(node -> overlap(node.id(), others))
                        .thenComparingInt(node -> -led.get(node.id())));
    }

    /** How many journals it shares with the others already. Those in which it follows the first count thrice. */
    int overlap(int node, List<Integer> others) {
        return 2 * feeds.getOrDefault(List.of(others.getFirst(), node), 0)
                + others.stream()
                        .mapToInt(other -> sharedJournals.getOrDefault(List.of(node, other), 0))
                        .sum();
    }

    /** Whether the target has no replica of the journal, and its taking the source's would not bunch them in a rack. */
    public static boolean mayMove(JournalRow row, NodeInfo source, NodeInfo target, Topology topology) {
        return !row.replicas().contains(target.id()) && bunching(row, source, target, topology) <= 0;
    }

    /** How many more of the journal's other replicas are in the target's rack than in the source's. */
    static long bunching(JournalRow row, NodeInfo source, NodeInfo target, Topology topology) {
        List<Integer> staying = row.replicasBut(source.id());
        return sharingRack(target, staying, topology) - sharingRack(source, staying, topology);
    }

    private static long sharingRack(NodeInfo node, List<Integer> others, Topology topology) {
        return node.rack().isEmpty()
                ? 0
                : others.stream()
                        .map(topology::node)
                        .filter(other -> other != null && other.rack().equals(node.rack()))
                        .count();
    }

    void replace(JournalRow before, JournalRow after) {
        count(before, -1);
        count(after, 1);
    }

    /** A replica that is on its way out already counts as gone. */
    private void count(JournalRow row, int sign) {
        led.addTo(row.leader(), sign);
        for (int node : row.replicas()) {
            if (node != row.leaving()) {
                replicas.addTo(node, sign);
                feeds.merge(List.of(row.preferredLeader(), node), sign, Integer::sum);
                row.replicas().forEach(other -> sharedJournals.merge(List.of(node, other), sign, Integer::sum));
            }
        }
    }
}

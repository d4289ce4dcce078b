package quire.controller.policy;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import quire.controller.health.CapacityTable;
import quire.controller.policy.LoadReports.Located;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** What each node leads and holds, against its capacity: if load is spread in proportion to capacity, every node has 1. Moves can be tried out on it. */
final class NodeLoads {
    /** A smaller mean cost a second would make differences that no client can feel look large. */
    private static final double LEAST_MEAN = 1 << 20;

    /** A leader sends each byte to two followers and a consumer. */
    static final int SENDS = 3;

    private final Topology topology;
    private final CapacityTable capacities;
    private final double[] journals;
    private final Int2DoubleOpenHashMap led = new Int2DoubleOpenHashMap();
    private final Int2DoubleOpenHashMap held = new Int2DoubleOpenHashMap();
    private final double mean;
    private final double meanCapacity;

    NodeLoads(Topology topology, IntToLongFunction otherCost, List<Located> hot, CapacityTable capacities) {
        this.topology = topology;
        this.capacities = capacities;
        this.journals = new double[topology.journals().size()];
        topology.journals().forEach(row -> add(row.id(), otherCost.applyAsLong(row.id())));
        hot.forEach(partition -> add(partition.journal(), partition.cost()));
        long workers =
                topology.nodes().values().stream().filter(NodeInfo::takesWork).count();
        this.mean = Math.max(LEAST_MEAN, led.values().doubleStream().sum() / Math.max(1, workers));
        this.meanCapacity = topology.nodes().values().stream()
                .filter(NodeInfo::takesWork)
                .mapToDouble(node -> capacities.capacity(node.id()))
                .average()
                .orElse(1);
    }

    /** A journal counts for its preferred leader, since any other leads it only for a while. */
    void add(int journal, double cost) {
        JournalRow row = topology.journal(journal);
        journals[journal] += cost;
        led.addTo(row.preferredLeader(), cost);
        row.replicas().forEach(node -> held.addTo(node, cost));
    }

    double shareOf(double cost) {
        return cost / mean;
    }

    /** Whether it is a node's share or more by itself. */
    boolean isOversized(Located partition) {
        return shareOf(partition.cost()) >= 1;
    }

    /** The nodes that lead more than a share in pinned partitions alone. */
    Set<Integer> crowdedByPins(List<Located> hot) {
        Map<Integer, Double> pinned = new HashMap<>();
        hot.stream()
                .filter(Located::pinned)
                .forEach(one -> pinned.merge(
                        topology.journal(one.journal()).preferredLeader(), shareOf(one.cost()), Double::sum));
        pinned.values().removeIf(shares -> shares <= 1);
        return pinned.keySet();
    }

    /** Its work as a multiple of the mean, whatever its capacity. NaN if the mean is too small to matter. */
    double carriedBy(int node) {
        return mean == LEAST_MEAN
                ? Double.NaN
                : shareOf(SENDS * led.get(node) + held.get(node)) / (SENDS + JournalRow.COPIES);
    }

    /** The most that its leader leads, or one of its nodes holds. */
    double peak(JournalRow row) {
        double peak = led(row.preferredLeader());
        for (int node : row.replicas()) {
            peak = Math.max(peak, held(node));
        }
        return peak;
    }

    /** What each byte of that cost in the journal would add to the sum over all nodes of load squared, by capacity. That sum is least when all are equally full. */
    double burden(JournalRow row, double cost) {
        double burden = SENDS * ledWith(row.preferredLeader(), cost / 2);
        for (int node : row.replicas()) {
            burden += heldWith(node, cost / 2);
        }
        return burden;
    }

    /** The journal's own load counts too, which keeps hot partitions off each other's links. */
    double rank(JournalRow row, double cost) {
        return burden(row, cost) + shareOf(journals[row.id()]);
    }

    /** Whether a move would give more work to a node that has no room for it. A full node has room only beside a saturated one. */
    boolean overloadsReceiver(JournalRow from, JournalRow to) {
        for (int node : to.replicas()) {
            boolean gains =
                    !from.replicas().contains(node) || (node == to.preferredLeader() && node != from.preferredLeader());
            boolean isFull = capacities.isFull(node) || capacities.isHoldingBack(node);
            if (gains && (capacities.isLate(node) || (isFull && !hasSaturatedNode(from)))) {
                return true;
            }
        }
        return false;
    }

    /** The most that any node which gains by the move would then lead or hold. */
    double peakOfReceivers(JournalRow from, JournalRow to, double cost) {
        double peak = to.preferredLeader() == from.preferredLeader() ? 0 : ledWith(to.preferredLeader(), cost);
        for (int node : to.replicas()) {
            if (!from.replicas().contains(node)) {
                peak = Math.max(peak, heldWith(node, cost));
            }
        }
        return peak;
    }

    /** Whether some nodes can take less than others, so that the coolest journal may not do. */
    boolean isUneven() {
        return meanCapacity < 1
                || capacities.isClusterFull()
                || topology.nodes().keySet().stream().anyMatch(capacities::isHoldingBack);
    }

    boolean hasWeakNode(JournalRow row) {
        return row.replicas().stream().anyMatch(node -> capacities.capacity(node) < 1);
    }

    boolean hasSaturatedNode(JournalRow row) {
        return row.replicas().stream().anyMatch(capacities::isSaturated);
    }

    double led(int node) {
        return ledWith(node, 0);
    }

    double held(int node) {
        return heldWith(node, 0);
    }

    double ledWith(int node, double cost) {
        return shareOf(led.get(node) + cost) * meanCapacity / capacities.capacity(node);
    }

    private double heldWith(int node, double cost) {
        return shareOf(held.get(node) + cost) / JournalRow.COPIES * meanCapacity / capacities.capacity(node);
    }
}

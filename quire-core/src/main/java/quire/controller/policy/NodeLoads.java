package quire.controller.policy;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import quire.controller.policy.LoadReports.Located;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** What each node leads and holds, in shares: a node that carries the mean has 1. Moves can be tried out on it. */
final class NodeLoads {
    /** A smaller mean cost a second would make differences that no client can feel look large. */
    private static final double LEAST_MEAN = 1 << 20;

    /** A leader sends each byte to two followers and a consumer. */
    static final int SENDS = 3;

    private final Topology topology;
    private final IntToDoubleFunction handicap;
    private final double[] journals;
    private final Int2DoubleOpenHashMap led = new Int2DoubleOpenHashMap();
    private final Int2DoubleOpenHashMap held = new Int2DoubleOpenHashMap();
    private final double mean;

    /** @param handicap the shares that a node counts as leading already, because it is slow */
    NodeLoads(Topology topology, IntToLongFunction otherCost, List<Located> hot, IntToDoubleFunction handicap) {
        this.topology = topology;
        this.handicap = handicap;
        this.journals = new double[topology.journals().size()];
        topology.journals().forEach(row -> add(row.id(), otherCost.applyAsLong(row.id())));
        hot.forEach(partition -> add(partition.journal(), partition.cost()));
        long workers =
                topology.nodes().values().stream().filter(NodeInfo::takesWork).count();
        this.mean = Math.max(LEAST_MEAN, led.values().doubleStream().sum() / Math.max(1, workers));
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

    /** The greater of what it leads and holds, with no handicap. */
    double carriedBy(int node) {
        return Math.max(shareOf(led.get(node)), shareOf(held.get(node)) / JournalRow.COPIES);
    }

    /** The most that its leader leads, or one of its nodes holds. */
    double peak(JournalRow row) {
        double peak = led(row.preferredLeader());
        for (int node : row.replicas()) {
            peak = Math.max(peak, held(node));
        }
        return peak;
    }

    /** What one more byte in the journal would add to the sum of the squares of all nodes' bytes sent and written. */
    double burden(JournalRow row) {
        double burden = SENDS * led(row.preferredLeader());
        for (int node : row.replicas()) {
            burden += held(node);
        }
        return burden;
    }

    /** The journal's own load counts too, which keeps hot partitions off each other's links. */
    double rank(JournalRow row) {
        return burden(row) + shareOf(journals[row.id()]);
    }

    double led(int node) {
        return shareOf(led.get(node)) + handicap.applyAsDouble(node);
    }

    double held(int node) {
        return shareOf(held.get(node)) / JournalRow.COPIES + handicap.applyAsDouble(node) / 2;
    }
}

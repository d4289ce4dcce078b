package quire.controller.balance;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** How some weights lie on the nodes, measured in fair shares: a node that carries 1 has just its share. */
final class LoadDistribution {
    private final List<Integer> nodes;
    private final IntToDoubleFunction capacity;
    private final Int2DoubleOpenHashMap carried = new Int2DoubleOpenHashMap();
    private final double fullShare;

    /** Something that can't be split. */
    record WeightOnNode(int node, double weight) {}

    /**
     * @param nodes those that should share the weight
     * @param capacity the part of a full share that each should carry
     */
    LoadDistribution(List<Integer> nodes, IntToDoubleFunction capacity, List<WeightOnNode> items) {
        this.nodes = nodes;
        this.capacity = capacity;
        items.forEach(item -> carried.addTo(item.node(), item.weight()));
        this.fullShare =
                fullShare(nodes.stream().mapToDouble(capacity::applyAsDouble).sum(), items);
    }

    /** An item that is more than a share fills a node by itself, and the other nodes share what is left. */
    private static double fullShare(double shares, List<WeightOnNode> items) {
        double weightLeft = items.stream().mapToDouble(WeightOnNode::weight).sum();
        double sharesLeft = shares;
        int itemsLeft = items.size();
        for (double weight : items.stream()
                .map(WeightOnNode::weight)
                .sorted(Comparator.reverseOrder())
                .toList()) {
            if (sharesLeft < 2 || itemsLeft-- <= 1 || weight <= weightLeft / sharesLeft) {
                break;
            }
            weightLeft -= weight;
            sharesLeft--;
        }
        return weightLeft / Math.max(1, sharesLeft);
    }

    List<Integer> nodes() {
        return nodes;
    }

    double on(int node) {
        return sharesOf(carried.get(node), node);
    }

    boolean isReduced(int node) {
        return capacity.applyAsDouble(node) < 1;
    }

    long percentOn(int node) {
        return Math.round(100 * on(node));
    }

    double fullSharesOf(double weight) {
        return weight / fullShare;
    }

    double sharesOf(double weight, int node) {
        return fullSharesOf(weight) / capacity.applyAsDouble(node);
    }

    /** By how much the receiver would still carry less than the giver does now. Such moves can't go in circles. */
    double margin(double weight, int from, int to) {
        return on(from) - on(to) - sharesOf(weight, to);
    }

    /** For ranking moves: the fall in the sum of squares. */
    double gain(double weight, int from, int to) {
        return weight * (on(from) - sharesOf(weight / 2, from) - on(to) - sharesOf(weight / 2, to));
    }

    void move(double weight, int from, int to) {
        carried.addTo(from, -weight);
        carried.addTo(to, weight);
    }
}

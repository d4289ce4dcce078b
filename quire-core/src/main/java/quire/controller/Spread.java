package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** How some weights lie on the nodes, measured in fair shares: a node that carries 1 has just its share. */
final class Spread {
    private final Set<Integer> nodes;
    private final Int2DoubleOpenHashMap carried = new Int2DoubleOpenHashMap();
    private final double share;

    /** Something that can't be split. */
    record Piece(int node, double weight) {}

    /** @param nodes those that should share the weight */
    Spread(Set<Integer> nodes, List<Piece> pieces) {
        this.nodes = new TreeSet<>(nodes);
        pieces.forEach(piece -> carried.addTo(piece.node(), piece.weight()));
        this.share = fairShare(nodes.size(), pieces);
    }

    /** A piece that is more than a share fills a node by itself, and the other nodes share what is left. */
    private static double fairShare(int nodes, List<Piece> pieces) {
        double weightLeft = pieces.stream().mapToDouble(Piece::weight).sum();
        int nodesLeft = nodes;
        int piecesLeft = pieces.size();
        for (double weight : pieces.stream()
                .map(Piece::weight)
                .sorted(Comparator.reverseOrder())
                .toList()) {
            if (nodesLeft <= 1 || piecesLeft-- <= 1 || weight <= weightLeft / nodesLeft) {
                break;
            }
            weightLeft -= weight;
            nodesLeft--;
        }
        return weightLeft / Math.max(1, nodesLeft);
    }

    Set<Integer> nodes() {
        return nodes;
    }

    double on(int node) {
        return carried.get(node) / share;
    }

    /** By how much the receiver would still carry less than the giver does now. */
    double margin(double weight, int from, int to) {
        return on(from) - on(to) - weight / share;
    }

    /** How much evener a move would make things. It is the fall in a sum of squares, so moves can't go in circles. */
    double gain(double weight, int from, int to) {
        return weight / share * margin(weight, from, to);
    }

    void move(double weight, int from, int to) {
        carried.addTo(from, -weight);
        carried.addTo(to, weight);
    }
}

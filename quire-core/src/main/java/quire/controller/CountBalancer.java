package quire.controller;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Chooses which replicas a node that holds too few should take: a fair sample of the load, with many different partners.
 * Journals that were made together tend to be hot together, so their order is the one thing not to go by.
 */
final class CountBalancer {
    record Move(JournalRow row, NodeInfo source) {}

    private final Topology topology;
    private final Placement placement;
    private final JournalWeights weights;

    /** How much more a node's replicas weigh than as many average ones. */
    private final Int2DoubleOpenHashMap surplus = new Int2DoubleOpenHashMap();

    CountBalancer(Topology topology, Placement placement, JournalWeights weights) {
        this.topology = topology;
        this.placement = placement;
        this.weights = weights;
        for (JournalRow row : topology.journals()) {
            row.replicas().stream()
                    .filter(node -> node != row.leaving())
                    .forEach(node -> surplus.addTo(node, weights.of(row) - 1));
        }
    }

    /** The caller is to begin the move. */
    Optional<Move> takeFor(NodeInfo target) {
        Optional<Move> best = topology.journals().stream()
                .flatMap(row -> movesOf(row, target))
                .min(Comparator.comparingLong(
                                (Move move) -> Placement.bunching(move.row(), move.source(), target, topology))
                        .thenComparingInt(
                                move -> -placement.replicasOn(move.source().id()))
                        .thenComparingDouble(move -> drawbacks(move, target))
                        .thenComparingInt(
                                move -> HashCommon.murmurHash3(31 * move.row().id() + target.id())));
        best.ifPresent(move -> {
            surplus.addTo(move.source().id(), 1 - weights.of(move.row()));
            surplus.addTo(target.id(), weights.of(move.row()) - 1);
        });
        return best;
    }

    private Stream<Move> movesOf(JournalRow row, NodeInfo target) {
        return row.replicas().stream()
                .filter(source -> placement.replicasOn(source) >= placement.replicasOn(target.id()) + 2)
                .filter(_ -> !row.isMoving()
                        && row.hasLeader()
                        && topology.inSyncNodes(row).size() == JournalRow.COPIES)
                .map(topology::node)
                .filter(source -> Placement.mayMove(row, source, target, topology))
                .map(source -> new Move(row, source));
    }

    /** Unevenness of load, partners that the target has already, and a handover if the source leads. */
    private double drawbacks(Move move, NodeInfo target) {
        int source = move.source().id();
        double extra = weights.of(move.row()) - 1;
        List<Integer> staying = move.row().replicasBut(source);
        return extra * (surplus.get(target.id()) - surplus.get(source) + extra)
                + placement.overlap(target.id(), staying)
                + (source == move.row().home() ? 1 : 0);
    }
}

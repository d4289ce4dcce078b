package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Evens out leadership by choosing journals' homes; {@link Homecoming} then makes the handovers. Each one sends hundreds
 * of partitions' clients looking for their leader, so it corrects only what is clearly and lastingly uneven.
 */
final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);
    private static final int PATIENCE_SECONDS = 10;

    /** For which a journal that has been moved stays put. */
    private static final int REST_SECONDS = 60;

    private record Move(JournalRow row, int to, double gain) {}

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final Outliers outliers = new Outliers(PATIENCE_SECONDS);
    private final Int2LongOpenHashMap restsUntil = new Int2LongOpenHashMap();
    private long second;

    LeaderBalancer(FailureDetector detector, JournalWeights weights) {
        this.detector = detector;
        this.weights = weights;
    }

    /** Called once a second while the cluster is calm. */
    void plan(Draft draft) {
        second++;
        Spread spread = new Spread(
                draft.nodes().stream()
                        .filter(NodeInfo::takesWork)
                        .map(NodeInfo::id)
                        .collect(Collectors.toSet()),
                draft.journals().stream()
                        .map(row -> new Spread.Piece(row.home(), weights.of(row)))
                        .toList());
        if (!outliers.observe(spread)) {
            return;
        }
        for (var best = bestMove(draft, spread, false); best.isPresent(); best = bestMove(draft, spread, true)) {
            JournalRow row = best.get().row();
            int to = best.get().to();
            LOG.info(
                    "Node {} is to lead journal {} (weight {}): it leads {}% of its share, and node {} leads {}%",
                    to,
                    row.id(),
                    Math.round(10 * weights.of(row)) / 10.0,
                    Math.round(100 * spread.on(to)),
                    row.home(),
                    Math.round(100 * spread.on(row.home())));
            spread.move(weights.of(row), row.home(), to);
            restsUntil.put(row.id(), second + REST_SECONDS);
            draft.put(row.withHome(to));
        }
    }

    private Optional<Move> bestMove(Draft draft, Spread spread, boolean started) {
        return draft.journals().stream()
                .filter(row -> row.leader() == row.home()
                        && row.leaving() == JournalRow.NOBODY
                        && second >= restsUntil.get(row.id()))
                .flatMap(row -> movesOf(row, draft.topology(), spread, started))
                .max(Comparator.comparingDouble(Move::gain));
    }

    private Stream<Move> movesOf(JournalRow row, Topology topology, Spread spread, boolean started) {
        double weight = weights.of(row);
        return topology.inSyncNodes(row).stream()
                .filter(to -> outliers.justify(weight, row.home(), to, spread, started))
                .filter(to -> topology.node(to) instanceof NodeInfo node && detector.isTrusted(node))
                .map(to -> new Move(row, to, spread.gain(weight, row.home(), to)));
    }
}

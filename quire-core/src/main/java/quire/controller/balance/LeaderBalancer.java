package quire.controller.balance;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.balance.ImbalanceTracker.Band;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Evens out leadership by choosing journals' homes; {@code PreferredLeaderRestorer} then makes the handovers. Each one sends hundreds
 * of partitions' clients looking for their leader, so it takes a lasting outlier and a clear gain to start a round of
 * moves. The round also mends what is nearly as bad, which would otherwise start the next.
 */
final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);
    private static final Band TOLERATED = new Band(0.65, 1.25);
    private static final Band WANTED = new Band(0.84, 1.16);
    private static final int PATIENCE_SECONDS = 10;
    private static final double MARGIN_TO_START = 0.15;
    private static final double MARGIN_TO_GO_ON = 0.12;

    /** A lighter journal is moved only for its own clients' sake, off an overloaded node. */
    private static final double TRIFLE = 0.5;

    private static final double GIANT_SHARES = 0.8;

    /** For which a journal that has been moved stays put, unless its new home proves strained. */
    private static final int REST_SECONDS = 60;

    private record Move(JournalRow row, double weight, int from, int to) {}

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final SlowNodeDetector slowNodes;
    private final ImbalanceTracker imbalance = new ImbalanceTracker(TOLERATED, WANTED, PATIENCE_SECONDS);
    private final Int2LongOpenHashMap restsUntil = new Int2LongOpenHashMap();

    /** Journals that nearly fill a node, each of which has been taken off a strained one. */
    private final Set<Integer> movedGiants = new HashSet<>();

    private long second;

    LeaderBalancer(FailureDetector detector, JournalWeights weights, SlowNodeDetector slowNodes) {
        this.detector = detector;
        this.weights = weights;
        this.slowNodes = slowNodes;
    }

    /**
     * Called once a second.
     *
     * @param calm if not, it only relieves strained nodes, which may be the very cause
     */
    void plan(PendingCommit pending, List<Integer> sharers, boolean calm) {
        second++;
        LoadDistribution load = new LoadDistribution(
                sharers,
                slowNodes::leadShare,
                pending.journals().stream()
                        .map(row -> new LoadDistribution.Piece(row.home(), weights.of(row)))
                        .toList());
        movedGiants.removeIf(
                id -> load.fullSharesOf(weights.of(pending.topology().journal(id))) < GIANT_SHARES / 2);
        if (!imbalance.observe(load)) {
            return;
        }
        Predicate<Move> starts = move -> imbalance.secondsInNeed(move.from(), move.to(), load) > 0
                && load.margin(move.weight(), move.from(), move.to()) > MARGIN_TO_START + weights.doubt();
        Predicate<Move> goesOn = move -> imbalance.couldUse(move.from(), move.to(), load)
                && load.margin(move.weight(), move.from(), move.to()) > MARGIN_TO_GO_ON;
        Optional<Move> next = best(pending.topology(), load, calm, starts);
        while (next.isPresent()) {
            make(next.get(), load, pending);
            next = best(pending.topology(), load, calm, goesOn);
        }
    }

    /** If such a node is late too, the fault is the journal's, and to relieve it further would only pass the journal round. */
    boolean gaveGiantTo(int node, Topology topology) {
        return movedGiants.stream().anyMatch(id -> topology.journal(id).home() == node);
    }

    private Optional<Move> best(Topology topology, LoadDistribution load, boolean calm, Predicate<Move> worthwhile) {
        return topology.journals().stream()
                .filter(row -> mayMove(row, calm) && !isKept(row, topology))
                .flatMap(row -> row.replicas().stream().map(to -> new Move(row, weights.of(row), row.home(), to)))
                .filter(move -> move.weight() >= TRIFLE || load.on(move.from()) > TOLERATED.most())
                .filter(worthwhile)
                .filter(move -> topology.node(move.to()) instanceof NodeInfo node
                        && detector.isTrusted(node)
                        && move.row().inSync().contains(node.member()))
                .max(Comparator.comparingDouble(move -> load.gain(move.weight(), move.from(), move.to())));
    }

    private boolean mayMove(JournalRow row, boolean calm) {
        return !row.isMoving()
                && (slowNodes.isRelieved(row.home())
                        || (calm && row.leader() == row.home() && second >= restsUntil.get(row.id())));
    }

    private boolean isKept(JournalRow row, Topology topology) {
        return slowNodes.keepsHeaviest(row.home())
                && topology.journals().stream().noneMatch(other -> other.home() == row.home() && isHeavier(other, row));
    }

    private boolean isHeavier(JournalRow one, JournalRow other) {
        return weights.of(one) == weights.of(other) ? one.id() < other.id() : weights.of(one) > weights.of(other);
    }

    private void make(Move move, LoadDistribution load, PendingCommit pending) {
        LOG.info(
                "Node {} is to lead journal {} (weight {}): it leads {}% of its share, and node {} leads {}%",
                move.to(),
                move.row().id(),
                weights.describe(move.row()),
                load.percentOn(move.to()),
                move.from(),
                load.percentOn(move.from()));
        if (slowNodes.isRelieved(move.from()) && load.fullSharesOf(move.weight()) > GIANT_SHARES) {
            movedGiants.add(move.row().id());
        }
        load.move(move.weight(), move.from(), move.to());
        restsUntil.put(move.row().id(), second + REST_SECONDS);
        pending.put(move.row().withHome(move.to()));
    }
}

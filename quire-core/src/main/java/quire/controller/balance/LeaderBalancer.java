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
 * Evens out leadership by choosing journals' preferred leaders; {@code PreferredLeaderRestorer} then makes the handovers.
 * Each one sends hundreds of partitions' clients looking for their leader, so it takes a lasting imbalance and a clear
 * gain to start a round of moves. The round also corrects what is nearly as bad, which would otherwise start the next.
 */
final class LeaderBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderBalancer.class);
    private static final Band TOLERATED = new Band(0.65, 1.25);
    private static final Band WANTED = new Band(0.84, 1.16);
    private static final int PATIENCE_SECONDS = 10;
    private static final double MARGIN_TO_START = 0.15;
    private static final double MARGIN_TO_GO_ON = 0.12;

    /** A lighter journal is moved only for its own clients' sake, off an overloaded node. */
    private static final double LEAST_WEIGHT = 0.5;

    private static final double OVERSIZED_SHARES = 0.8;

    /** For which a journal that has been moved stays put, unless its new leader proves slow. */
    private static final int REST_SECONDS = 60;

    private record LeaderMove(JournalRow row, double weight, int from, int to) {}

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final SlowNodeDetector slowNodes;
    private final ImbalanceTracker imbalance = new ImbalanceTracker(TOLERATED, WANTED, PATIENCE_SECONDS);
    private final Int2LongOpenHashMap restsUntil = new Int2LongOpenHashMap();

    /** Journals that nearly fill a node, each of which has been taken off a slow one. */
    private final Set<Integer> movedOversized = new HashSet<>();

    private long second;

    LeaderBalancer(FailureDetector detector, JournalWeights weights, SlowNodeDetector slowNodes) {
        this.detector = detector;
        this.weights = weights;
        this.slowNodes = slowNodes;
    }

    /**
     * Called once a second.
     *
     * @param calm if not, it only relieves slow nodes, which may be the very cause
     */
    void plan(PendingCommit pending, List<Integer> sharers, boolean calm) {
        second++;
        LoadDistribution load = new LoadDistribution(
                sharers,
                slowNodes::leadShare,
                pending.journals().stream()
                        .map(row -> new LoadDistribution.WeightOnNode(row.preferredLeader(), weights.of(row)))
                        .toList());
        movedOversized.removeIf(
                id -> load.fullSharesOf(weights.of(pending.topology().journal(id))) < OVERSIZED_SHARES / 2);
        if (!imbalance.observe(load)) {
            return;
        }
        Predicate<LeaderMove> starts = move -> imbalance.secondsInNeed(move.from(), move.to(), load) > 0
                && load.margin(move.weight(), move.from(), move.to()) > MARGIN_TO_START + weights.doubt();
        Predicate<LeaderMove> goesOn = move -> imbalance.couldUse(move.from(), move.to(), load)
                && load.margin(move.weight(), move.from(), move.to()) > MARGIN_TO_GO_ON;
        Optional<LeaderMove> next = best(pending.topology(), load, calm, starts);
        while (next.isPresent()) {
            make(next.get(), load, pending);
            next = best(pending.topology(), load, calm, goesOn);
        }
    }

    /** If such a node is late too, the fault is the journal's, and to relieve it further would only pass the journal round. */
    boolean gaveOversizedJournalTo(int node, Topology topology) {
        return movedOversized.stream().anyMatch(id -> topology.journal(id).preferredLeader() == node);
    }

    private Optional<LeaderMove> best(
            Topology topology, LoadDistribution load, boolean calm, Predicate<LeaderMove> worthwhile) {
        return topology.journals().stream()
                .filter(row -> mayMove(row, calm) && !isKept(row, topology))
                .flatMap(row -> row.replicas().stream()
                        .map(to -> new LeaderMove(row, weights.of(row), row.preferredLeader(), to)))
                .filter(move -> move.weight() >= LEAST_WEIGHT || load.on(move.from()) > TOLERATED.most())
                .filter(worthwhile)
                .filter(move -> topology.node(move.to()) instanceof NodeInfo node
                        && detector.isTrusted(node)
                        && move.row().inSync().contains(node.member()))
                .max(Comparator.comparingDouble(move -> load.gain(move.weight(), move.from(), move.to())));
    }

    private boolean mayMove(JournalRow row, boolean calm) {
        return !row.isMoving()
                && (slowNodes.isRelieved(row.preferredLeader())
                        || (calm && row.leader() == row.preferredLeader() && second >= restsUntil.get(row.id())));
    }

    private boolean isKept(JournalRow row, Topology topology) {
        return slowNodes.keepsHeaviest(row.preferredLeader())
                && topology.journals().stream()
                        .noneMatch(other -> other.preferredLeader() == row.preferredLeader() && isHeavier(other, row));
    }

    private boolean isHeavier(JournalRow one, JournalRow other) {
        return weights.of(one) == weights.of(other) ? one.id() < other.id() : weights.of(one) > weights.of(other);
    }

    private void make(LeaderMove move, LoadDistribution load, PendingCommit pending) {
        LOG.info(
                "Node {} is to lead journal {} (weight {}): it leads {}% of its share, and node {} leads {}%",
                move.to(),
                move.row().id(),
                weights.describe(move.row()),
                load.percentOn(move.to()),
                move.from(),
                load.percentOn(move.from()));
        if (slowNodes.isRelieved(move.from()) && load.fullSharesOf(move.weight()) > OVERSIZED_SHARES) {
            movedOversized.add(move.row().id());
        }
        load.move(move.weight(), move.from(), move.to());
        restsUntil.put(move.row().id(), second + REST_SECONDS);
        pending.put(move.row().withPreferredLeader(move.to()));
    }
}

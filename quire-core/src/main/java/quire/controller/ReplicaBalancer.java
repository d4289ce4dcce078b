package quire.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.Outliers.Band;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.NodeReport;

/**
 * Evens out the load that nodes hold replicas of, by having two of them swap a heavy journal for a light one. That keeps
 * the counts even, and since the heavy one is a follower it hardly disturbs leadership. {@link ReplicaMover} sees the moves
 * through.
 *
 * <p>A move copies all that the journal retains, so the more that is, the longer the need must have lasted.
 */
final class ReplicaBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaBalancer.class);
    private static final Band TOLERATED = new Band(0.75, 1.2);
    private static final Band WANTED = new Band(0.88, 1.12);
    private static final int PATIENCE_SECONDS = 20;

    /** In shares. */
    private static final double LEAST_MARGIN = 0.06;

    /** The part of its share that a swap must take off a node. */
    private static final double LEAST_EFFECT = 0.03;

    /** Each second of need justifies this much copying: about half of what a node copies in one. */
    private static final double BYTES_PER_SECOND_OF_NEED = 50e6;

    /** A swap that copies this much ranks as two that copy nothing. */
    private static final double DEAR_BYTES = 1e9;

    private static final double HANDOVER_COST = 0.5;

    /** How many times better a swap is if it also gives a journal its third copy back. */
    private static final double MENDING_WORTH = 10;

    private static final int LIGHT_CANDIDATES = 4;

    /** Of this many nodes, two are swapping at a time. */
    private static final int NODES_PER_SWAP = 6;

    private record Swap(JournalRow heavy, JournalRow light, int from, int to, double worth) {}

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final Strain strain;
    private final Laggards laggards;
    private final Outliers outliers = new Outliers(TOLERATED, WANTED, PATIENCE_SECONDS);
    private final Map<Integer, Boolean> hasRoom = new HashMap<>();

    ReplicaBalancer(FailureDetector detector, JournalWeights weights, Strain strain) {
        this.detector = detector;
        this.weights = weights;
        this.strain = strain;
        this.laggards = new Laggards(detector);
    }

    void report(int node, NodeReport report) {
        hasRoom.put(node, report.hasRoom());
    }

    /**
     * Called once a second while there is traffic, and begins one swap at most.
     *
     * @param calm if not, it only relieves strained and swamped nodes
     */
    void plan(Draft draft, List<Integer> sharers, boolean calm) {
        Topology topology = draft.topology();
        Spread spread = new Spread(sharers, strain::holdShare, pieces(topology));
        Set<Integer> moving = nodesInMoves(topology);
        laggards.observe(topology);
        if (!outliers.observe(spread)) {
            return;
        }
        boolean throttled = moving.size() / 2 >= Math.ceilDiv(sharers.size(), NODES_PER_SWAP);
        List<NodeInfo> free = draft.nodes().stream()
                .filter(node -> detector.isTrusted(node)
                        && !moving.contains(node.id())
                        && hasRoom.getOrDefault(node.id(), false))
                .toList();
        Map<Integer, List<JournalRow>> held = movableByNode(topology);
        List<Swap> swaps = new ArrayList<>();
        for (NodeInfo from : draft.nodes()) {
            boolean inTurn = !throttled && free.contains(from) && (calm || strain.holdShare(from.id()) < 1);
            if (inTurn || isSwamped(from.id(), spread, topology)) {
                free.stream()
                        .filter(to -> !laggards.contains(to.id())
                                && outliers.secondsInNeed(from.id(), to.id(), spread) > 0
                                && spread.margin(0, from.id(), to.id()) > leastMargin())
                        .forEach(to -> addSwaps(from, to, held, topology, spread, swaps));
            }
        }
        swaps.stream().max(Comparator.comparingDouble(Swap::worth)).ifPresent(swap -> begin(swap, spread, draft));
    }

    private double leastMargin() {
        return LEAST_MARGIN + weights.doubt() / 2;
    }

    private List<Spread.Piece> pieces(Topology topology) {
        return topology.journals().stream()
                .flatMap(row -> row.replicas().stream()
                        .filter(node -> node != row.leaving())
                        .map(node -> new Spread.Piece(node, weights.of(row))))
                .toList();
    }

    private static Set<Integer> nodesInMoves(Topology topology) {
        Set<Integer> nodes = new HashSet<>();
        for (JournalRow row : topology.journals()) {
            if (row.isMoving()) {
                nodes.add(row.leaving());
                nodes.add(row.newcomer());
            }
        }
        return nodes;
    }

    /** Its journals are a copy short, so it waits for nothing but its own last swap. */
    private boolean isSwamped(int node, Spread spread, Topology topology) {
        return laggards.contains(node)
                && spread.on(node) > WANTED.most()
                && topology.journals().stream().noneMatch(row -> row.leaving() == node);
    }

    /** Lightest first. */
    private Map<Integer, List<JournalRow>> movableByNode(Topology topology) {
        Map<Integer, List<JournalRow>> held = new HashMap<>();
        topology.journals().stream()
                .filter(row -> !row.isMoving())
                .sorted(Comparator.comparingDouble(row -> weights.of(row) + weights.retainedBytes(row) / DEAR_BYTES))
                .forEach(row -> row.replicas().stream()
                        .filter(node -> isMovable(row, node, topology))
                        .forEach(node -> held.computeIfAbsent(node, _ -> new ArrayList<>())
                                .add(row)));
        return held;
    }

    /** The journal must be in perfect health, unless all that ails it is this very replica's lagging. */
    private boolean isMovable(JournalRow row, int node, Topology topology) {
        List<Integer> inSync = topology.inSyncNodes(row);
        return inSync.contains(node)
                ? inSync.size() == JournalRow.COPIES && row.leader() == row.home()
                : inSync.size() == JournalRow.COPIES - 1 && laggards.contains(node);
    }

    private void addSwaps(
            NodeInfo from,
            NodeInfo to,
            Map<Integer, List<JournalRow>> held,
            Topology topology,
            Spread spread,
            List<Swap> swaps) {
        double affordableBytes = BYTES_PER_SECOND_OF_NEED * outliers.secondsInNeed(from.id(), to.id(), spread);
        List<JournalRow> lights = held.getOrDefault(to.id(), List.of()).stream()
                .filter(row -> Placement.mayMove(row, to, from, topology))
                .limit(LIGHT_CANDIDATES)
                .toList();
        for (JournalRow heavy : held.getOrDefault(from.id(), List.of())) {
            for (JournalRow light : lights) {
                double weight = weights.of(heavy) - weights.of(light);
                long bytes = weights.retainedBytes(heavy) + weights.retainedBytes(light);
                if (heavy.leader() != from.id()
                        && spread.sharesOf(weight, from.id()) >= LEAST_EFFECT
                        && spread.margin(weight, from.id(), to.id()) > leastMargin()
                        && bytes <= affordableBytes
                        && Placement.mayMove(heavy, from, to, topology)) {
                    double cost = 1 + bytes / DEAR_BYTES + (light.home() == to.id() ? HANDOVER_COST : 0);
                    double worth = spread.gain(weight, from.id(), to.id())
                            / cost
                            * (heavy.memberOn(from.id()) == null ? MENDING_WORTH : 1);
                    swaps.add(new Swap(heavy, light, from.id(), to.id(), worth));
                }
            }
        }
    }

    private void begin(Swap swap, Spread spread, Draft draft) {
        LOG.info(
                "Node {} swaps its replica of journal {} (weight {}) for node {}'s of journal {} (weight {}), copying {} MB:"
                        + " they hold {}% and {}% of their shares",
                swap.from(),
                swap.heavy().id(),
                weights.describe(swap.heavy()),
                swap.to(),
                swap.light().id(),
                weights.describe(swap.light()),
                (weights.retainedBytes(swap.heavy()) + weights.retainedBytes(swap.light())) / 1_000_000,
                spread.percentOn(swap.from()),
                spread.percentOn(swap.to()));
        draft.put(swap.heavy().withMove(swap.from(), swap.to()));
        draft.put(swap.light().withMove(swap.to(), swap.from()));
    }
}

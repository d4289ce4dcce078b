package quire.controller.balance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.controller.balance.ImbalanceTracker.Band;
import quire.controller.commit.PendingCommit;
import quire.controller.membership.FailureDetector;
import quire.controller.placement.ReplicaPlacer;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;
import quire.protocol.NodeReport;

/**
 * Evens out the load that nodes hold replicas of, by having two of them swap a heavy journal for a light one. That keeps
 * the counts even, and since the heavy one is a follower it hardly disturbs leadership. {@code ReplicaMover} sees the moves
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
    private static final double REPAIR_WORTH = 10;

    private static final int LIGHT_CANDIDATES = 4;

    /** Of this many nodes, two are swapping at a time. */
    private static final int NODES_PER_SWAP = 6;

    private record Swap(JournalRow heavy, JournalRow light, int from, int to, double worth) {}

    private final FailureDetector detector;
    private final JournalWeights weights;
    private final SlowNodeDetector slowNodes;
    private final LaggingNodeTracker laggingNodes;
    private final ImbalanceTracker imbalance = new ImbalanceTracker(TOLERATED, WANTED, PATIENCE_SECONDS);
    private final Map<Integer, Boolean> hasRoom = new HashMap<>();

    ReplicaBalancer(FailureDetector detector, JournalWeights weights, SlowNodeDetector slowNodes) {
        this.detector = detector;
        this.weights = weights;
        this.slowNodes = slowNodes;
        this.laggingNodes = new LaggingNodeTracker(detector);
    }

    void report(int node, NodeReport report) {
        hasRoom.put(node, report.hasRoom());
    }

    /**
     * Called once a second while there is traffic, and begins one swap at most.
     *
     * @param calm if not, it only relieves slow and lagging nodes
     */
    void plan(PendingCommit pending, List<Integer> sharers, boolean calm) {
        Topology topology = pending.topology();
        LoadDistribution load = new LoadDistribution(sharers, slowNodes::holdShare, replicaWeights(topology));
        Set<Integer> moving = nodesInMoves(topology);
        laggingNodes.observe(topology);
        if (!imbalance.observe(load)) {
            return;
        }
        boolean throttled = moving.size() / 2 >= Math.ceilDiv(sharers.size(), NODES_PER_SWAP);
        List<NodeInfo> free = pending.nodes().stream()
                .filter(node -> detector.isTrusted(node)
                        && !moving.contains(node.id())
                        && hasRoom.getOrDefault(node.id(), false))
                .toList();
        Map<Integer, List<JournalRow>> held = movableByNode(topology);
        List<Swap> swaps = new ArrayList<>();
        for (NodeInfo from : pending.nodes()) {
            boolean inTurn = !throttled && free.contains(from) && (calm || slowNodes.holdShare(from.id()) < 1);
            if (inTurn || isOverloadedAndLagging(from.id(), load, topology)) {
                free.stream()
                        .filter(to -> !laggingNodes.contains(to.id())
                                && imbalance.secondsInNeed(from.id(), to.id(), load) > 0
                                && load.margin(0, from.id(), to.id()) > leastMargin())
                        .forEach(to -> addSwaps(from, to, held, topology, load, swaps));
            }
        }
        swaps.stream().max(Comparator.comparingDouble(Swap::worth)).ifPresent(swap -> begin(swap, load, pending));
    }

    private double leastMargin() {
        return LEAST_MARGIN + weights.doubt() / 2;
    }

    private List<LoadDistribution.WeightOnNode> replicaWeights(Topology topology) {
        return topology.journals().stream()
                .flatMap(row -> row.replicas().stream()
                        .filter(node -> node != row.leaving())
                        .map(node -> new LoadDistribution.WeightOnNode(node, weights.of(row))))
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
    private boolean isOverloadedAndLagging(int node, LoadDistribution load, Topology topology) {
        return laggingNodes.contains(node)
                && load.on(node) > WANTED.most()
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
                ? inSync.size() == JournalRow.COPIES && row.leader() == row.preferredLeader()
                : inSync.size() == JournalRow.COPIES - 1 && laggingNodes.contains(node);
    }

    private void addSwaps(
            NodeInfo from,
            NodeInfo to,
            Map<Integer, List<JournalRow>> held,
            Topology topology,
            LoadDistribution load,
            List<Swap> swaps) {
        double affordableBytes = BYTES_PER_SECOND_OF_NEED * imbalance.secondsInNeed(from.id(), to.id(), load);
        List<JournalRow> lights = held.getOrDefault(to.id(), List.of()).stream()
                .filter(row -> ReplicaPlacer.mayMove(row, to, from, topology))
                .limit(LIGHT_CANDIDATES)
                .toList();
        for (JournalRow heavy : held.getOrDefault(from.id(), List.of())) {
            for (JournalRow light : lights) {
                double weight = weights.of(heavy) - weights.of(light);
                long bytes = weights.retainedBytes(heavy) + weights.retainedBytes(light);
                if (heavy.leader() != from.id()
                        && load.sharesOf(weight, from.id()) >= LEAST_EFFECT
                        && load.margin(weight, from.id(), to.id()) > leastMargin()
                        && bytes <= affordableBytes
                        && ReplicaPlacer.mayMove(heavy, from, to, topology)) {
                    double cost = 1 + bytes / DEAR_BYTES + (light.preferredLeader() == to.id() ? HANDOVER_COST : 0);
                    double worth = load.gain(weight, from.id(), to.id())
                            / cost
                            * (heavy.memberOn(from.id()) == null ? REPAIR_WORTH : 1);
                    swaps.add(new Swap(heavy, light, from.id(), to.id(), worth));
                }
            }
        }
    }

    private void begin(Swap swap, LoadDistribution load, PendingCommit pending) {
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
                load.percentOn(swap.from()),
                load.percentOn(swap.to()));
        pending.put(swap.heavy().withMove(swap.from(), swap.to()));
        pending.put(swap.light().withMove(swap.to(), swap.from()));
    }
}

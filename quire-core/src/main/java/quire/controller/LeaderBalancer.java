package quire.controller;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import quire.controller.ControlMessage.Load;
import quire.controller.ControlMessage.Yield;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/**
 * Evens out leadership by the journals' number and measured load, a few journals at a time. Each move makes hundreds of
 * partitions' clients look for their leader, so under load it corrects only what is clearly uneven, and then keeps still.
 */
final class LeaderBalancer {
    private static final int MOVES_PER_NODE = 3;

    /** The load that weighs as much as one idle journal, at the least. Far below it, counting journals is enough. */
    private static final double LEAST_LOAD_UNIT = 500_000;

    /** Under load, a node within this share of the mean is left alone. */
    private static final double TOLERANCE = 0.25;

    private static final double SMOOTHING = 0.25;

    /** Plans for which a journal that has been moved stays put. */
    private static final int SETTLING_PLANS = 30;

    private final FailureDetector detector;
    private final Map<Integer, List<Load>> reportsByNode = new HashMap<>();

    /** Kept here and not by leaders, whose first reports would make a journal look idle after every move. */
    private double[] loads = new double[0];

    private final Map<Integer, Move> lastMoves = new HashMap<>();
    private long plans;

    private record Move(long plan, int successor) {}

    LeaderBalancer(FailureDetector detector) {
        this.detector = detector;
    }

    void report(int node, List<Load> reported) {
        reportsByNode.put(node, reported);
    }

    /** Called about once a second. */
    List<Yield> plan(Topology topology) {
        plans++;
        double meanLoad = updateLoads(topology.journals().size());
        boolean idle = meanLoad < LEAST_LOAD_UNIT / 100;
        double unit = Math.max(LEAST_LOAD_UNIT, meanLoad / 3);
        ToDoubleFunction<JournalRow> weight = row -> idle ? 1 : 1 + loads[row.id()] / unit;
        Int2DoubleOpenHashMap burden = new Int2DoubleOpenHashMap();
        topology.journals().forEach(row -> burden.addTo(row.leader(), weight.applyAsDouble(row)));
        double mean = topology.nodes().values().stream()
                .filter(NodeInfo::takesWork)
                .mapToDouble(node -> burden.get(node.id()))
                .average()
                .orElse(0);
        double slack = idle ? 0 : TOLERANCE * mean;

        Int2IntOpenHashMap moves = new Int2IntOpenHashMap();
        List<Yield> plan = new ArrayList<>();
        // The busiest nodes' heaviest journals first, since that takes the fewest moves.
        Comparator<JournalRow> order = Comparator.comparingDouble((JournalRow row) -> burden.get(row.leader()))
                .thenComparingDouble(weight)
                .reversed();
        for (JournalRow row :
                topology.journals().stream().filter(this::mayMove).sorted(order).toList()) {
            Optional<Integer> successor = topology.inSyncNodes(row).stream()
                    .filter(node -> node != row.leader()
                            && node != row.leaving()
                            && isTrusted(node, topology)
                            && moves.get(node.intValue()) < MOVES_PER_NODE)
                    .min(Comparator.comparingDouble(node -> burden.get(node.intValue())));
            if (successor.isEmpty()) {
                continue;
            }
            int to = successor.get();
            boolean uneven = burden.get(row.leader()) > mean + slack || burden.get(to) < mean - slack;
            boolean helps =
                    burden.get(to) + weight.applyAsDouble(row) < burden.get(row.leader()) - Math.max(0.5, slack / 2);
            if (uneven && helps) {
                burden.addTo(row.leader(), -weight.applyAsDouble(row));
                burden.addTo(to, weight.applyAsDouble(row));
                moves.addTo(to, 1);
                plan.add(new Yield(row.id(), row.epoch(), to));
                if (!idle) {
                    lastMoves.put(row.id(), new Move(plans, to));
                }
            }
        }
        return plan;
    }

    /** Returns the mean. */
    private double updateLoads(int journals) {
        loads = Arrays.copyOf(loads, journals);
        Arrays.setAll(loads, journal -> loads[journal] * (1 - SMOOTHING));
        reportsByNode.values().stream()
                .flatMap(List::stream)
                .filter(load -> load.journal() >= 0 && load.journal() < journals)
                .forEach(load -> loads[load.journal()] += SMOOTHING * load.costPerSecond());
        reportsByNode.clear();
        return Arrays.stream(loads).average().orElse(0);
    }

    private boolean mayMove(JournalRow row) {
        Move last = lastMoves.get(row.id());
        return row.hasLeader()
                && (last == null || last.successor() != row.leader() || plans > last.plan() + SETTLING_PLANS);
    }

    private boolean isTrusted(int node, Topology topology) {
        NodeInfo info = topology.node(node);
        return info != null && detector.isTrusted(info);
    }
}

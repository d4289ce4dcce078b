package quire.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import quire.controller.ControlMessage.Load;
import quire.controller.ControlMessage.Yield;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topology;

/** Evens out leadership by the journals' number and measured load, a few journals at a time. */
final class LeaderBalancer {
    private static final int MOVES_PER_NODE = 3;

    /** The load that weighs as much as one idle journal, at the least. Below it, counting journals is enough. */
    private static final double LEAST_LOAD_UNIT = 200_000;

    /** How much better the busier node must end up. Without this margin, noise in the loads would move journals. */
    private static final double MARGIN = 0.1;

    private final FailureDetector detector;
    private final Map<Integer, Long> loads = new HashMap<>();

    LeaderBalancer(FailureDetector detector) {
        this.detector = detector;
    }

    void report(int node, List<Load> reported, Topology topology) {
        if (!loads.isEmpty()) {
            loads.keySet().removeIf(journal -> topology.journal(journal).leader() == node);
        }
        for (Load load : reported) {
            if (load.journal() >= 0 && load.journal() < topology.journals().size()) {
                loads.put(load.journal(), load.costPerSecond());
            }
        }
    }

    List<Yield> plan(Topology topology) {
        double meanLoad = loads.values().stream().mapToLong(Long::longValue).sum()
                / (double) Math.max(1, topology.journals().size());
        double unit = Math.max(LEAST_LOAD_UNIT, meanLoad / 2);
        Function<JournalRow, Double> weight = row -> 1 + loads.getOrDefault(row.id(), 0L) / unit;
        Map<Integer, Double> burden = new HashMap<>();
        topology.journals().forEach(row -> burden.merge(row.leader(), weight.apply(row), Double::sum));
        Map<Integer, Integer> moves = new HashMap<>();
        List<Yield> plan = new ArrayList<>();
        // The busiest nodes' lightest journals first: moving them disturbs the fewest requests.
        Comparator<JournalRow> order = Comparator.comparing((JournalRow row) -> -burden.getOrDefault(row.leader(), 0.0))
                .thenComparing(weight);
        for (JournalRow row : topology.journals().stream()
                .filter(JournalRow::hasLeader)
                .sorted(order)
                .toList()) {
            Optional<Integer> successor = topology.inSyncNodes(row).stream()
                    .filter(node -> node != row.leader()
                            && node != row.leaving()
                            && isTrusted(node, topology)
                            && moves.getOrDefault(node, 0) < MOVES_PER_NODE)
                    .min(Comparator.comparing(node -> burden.getOrDefault(node, 0.0)));
            if (successor.isEmpty()) {
                continue;
            }
            double from = burden.getOrDefault(row.leader(), 0.0);
            double to = burden.getOrDefault(successor.get(), 0.0) + weight.apply(row);
            if (to < from * (meanLoad < LEAST_LOAD_UNIT / 10 ? 1 : 1 - MARGIN) - 0.5) {
                burden.put(row.leader(), from - weight.apply(row));
                burden.put(successor.get(), to);
                moves.merge(successor.get(), 1, Integer::sum);
                plan.add(new Yield(row.id(), row.epoch(), successor.get()));
            }
        }
        return plan;
    }

    private boolean isTrusted(int node, Topology topology) {
        NodeInfo info = topology.node(node);
        return info != null && detector.isTrusted(info);
    }
}

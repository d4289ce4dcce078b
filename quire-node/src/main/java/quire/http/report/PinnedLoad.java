package quire.http.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import quire.broker.LedWrites;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topic;

/** Finds the nodes that balancing can't relieve, because their hot partitions are pinned. Nothing is broken then, so it is no problem of health. */
public final class PinnedLoad {
    /** In shares of the cluster's writes. Balancing can make up for less with other partitions. */
    private static final double TOO_MUCH = 1.25;

    /** Two partitions that have only just turned hot. */
    private static final long LEAST_COST = 256 << 10;

    private PinnedLoad() {}

    public static List<String> warnings(List<ClusterReport.Node> nodes) {
        Map<Integer, LedWrites> writes = new TreeMap<>();
        for (ClusterReport.Node node : nodes) {
            if (node.duty() == NodeInfo.Duty.NORMAL
                    && node.report() instanceof NodeStatusReport report
                    && report.engine().ledWrites() instanceof LedWrites own) {
                writes.put(node.id(), own);
            }
        }
        double mean =
                writes.values().stream().mapToLong(LedWrites::cost).average().orElse(0);
        return writes.entrySet().stream()
                .filter(node -> isHeldHot(node.getValue(), mean))
                .map(node -> describe(node.getKey(), node.getValue(), mean))
                .toList();
    }

    /** One partition would make any node as hot. */
    private static boolean isHeldHot(LedWrites writes, double mean) {
        return writes.pinnedPartitions() > 1 && writes.pinnedCost() >= Math.max(LEAST_COST, TOO_MUCH * mean);
    }

    private static String describe(int node, LedWrites writes, double mean) {
        return String.format(
                Locale.ROOT,
                "node %d is hot: %d pinned partitions give it %.1f times its share of writes, above all those of %s."
                        + " Their clients aren't known to survive a move; use `quire topic move`, or set %s=true",
                node,
                writes.pinnedPartitions(),
                writes.pinnedCost() / mean,
                String.join(", ", writes.pinnedTopics()),
                Topic.LEADER_MOVES);
    }
}

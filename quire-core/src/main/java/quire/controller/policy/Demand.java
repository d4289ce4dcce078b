package quire.controller.policy;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import quire.protocol.NodeReport.HotPartition;
import quire.protocol.NodeReport.Load;

/**
 * What hot partitions' producers offer. Leaders can measure only what they accept, and the rest waits in the producers, out of sight.
 * A node that can't keep up would thus look idle. So while a journal is held back, its partitions count as wanting what they did before.
 */
final class Demand {
    /** A second's weight in a partition's usual cost, which must outlast the seconds that it takes to see that a node is late. */
    private static final double SMOOTHING = 0.1;

    private static final double HELD_BACK_SMOOTHING = 0.01;

    private final Set<Integer> heldBack = new HashSet<>();
    private Map<Long, Double> usualCosts = Map.of();

    /** How much of their usual cost the other partitions have. If their traffic has ebbed, so has that of the held ones. */
    private double trend = 1;

    /** Called once a second. */
    void measure(Collection<Load> loads, IntPredicate isHeldBack) {
        Map<Long, Double> before = usualCosts;
        usualCosts = new HashMap<>();
        heldBack.clear();
        double freeCost = 0;
        double freeUsualCost = 0;
        for (Load load : loads) {
            boolean isHeld = !load.hot().isEmpty() && isHeldBack.test(load.journal());
            if (isHeld) {
                heldBack.add(load.journal());
            }
            for (HotPartition partition : load.hot()) {
                double cost = partition.costPerSecond();
                double usual = before.getOrDefault(partition.partitionId(), cost);
                double weight = isHeld && cost < usual ? HELD_BACK_SMOOTHING : SMOOTHING;
                usualCosts.put(partition.partitionId(), usual + weight * (cost - usual));
                if (!isHeld) {
                    freeCost += cost;
                    freeUsualCost += usual;
                }
            }
        }
        trend = freeCost < freeUsualCost ? freeCost / freeUsualCost : 1;
    }

    /** Its cost a second. */
    long of(HotPartition partition, int journal) {
        double usual = heldBack.contains(journal) ? usualCosts.getOrDefault(partition.partitionId(), 0.0) : 0;
        return Math.max(partition.costPerSecond(), Math.round(trend * usual));
    }
}

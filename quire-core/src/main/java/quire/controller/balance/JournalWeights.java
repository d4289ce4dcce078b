package quire.controller.balance;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.JournalRow;
import quire.protocol.NodeReport.Load;

/**
 * How heavy each journal is beside the others: the average one weighs 1. Weights are shares, and are remembered through
 * a lull, so traffic that rises, falls or stops as a whole gives no reason to move anything.
 *
 * <p>The average is kept here and not by leaders, whose first reports would make a journal look idle after every move.
 */
final class JournalWeights {
    /** What an idle journal weighs. It has partitions and consumers, and may be the next to get busy. */
    private static final double IDLE_WEIGHT = 0.15;

    /** Below this cost a second for the average journal, a few small writes, shares would be mostly chance. */
    private static final double LULL_COST = 10_000;

    private static final int MEMORY_SECONDS = 60;

    private final Map<Integer, List<Load>> reportsByNode = new HashMap<>();
    private double[] costs = new double[0];
    private final Int2LongOpenHashMap retainedBytes = new Int2LongOpenHashMap();
    private double meanCost;
    private double totalSquares;
    private int samples;
    private boolean lull;

    void report(int node, List<Load> loads) {
        reportsByNode.put(node, loads);
        loads.forEach(load -> retainedBytes.put(load.journal(), load.retainedBytes()));
    }

    /** Called once a second. A journal whose leader hasn't reported keeps its weight. */
    void sample(List<JournalRow> journals) {
        costs = Arrays.copyOf(costs, journals.size());
        double[] latest = new double[costs.length];
        double total = 0;
        for (JournalRow row : journals) {
            List<Load> loads = reportsByNode.get(row.leader());
            latest[row.id()] = loads == null ? costs[row.id()] : costOf(row, loads);
            total += loads == null ? 0 : latest[row.id()];
        }
        reportsByNode.clear();
        lull = total <= LULL_COST * costs.length;
        if (!lull) {
            samples = Math.min(samples + 1, MEMORY_SECONDS);
            double fading = 1 - 1.0 / samples;
            totalSquares = totalSquares * fading * fading + Math.pow(total / samples, 2);
            Arrays.setAll(costs, journal -> costs[journal] + (latest[journal] - costs[journal]) / samples);
        }
        meanCost = Arrays.stream(costs).average().orElse(0);
    }

    private static double costOf(JournalRow row, List<Load> loads) {
        return loads.stream()
                .filter(load -> load.journal() == row.id())
                .mapToLong(Load::costPerSecond)
                .sum();
    }

    /** 1 if a single second decides the weights, as after a leap in traffic, and a tenth once they are well measured. */
    double doubt() {
        return meanCost == 0 ? 0 : Math.sqrt(totalSquares) / (meanCost * costs.length);
    }

    boolean isLull() {
        return lull;
    }

    /** What a new replica would have to copy. */
    long retainedBytes(JournalRow row) {
        return retainedBytes.get(row.id());
    }

    String describe(JournalRow row) {
        return String.valueOf(Math.round(10 * of(row)) / 10.0);
    }

    double of(JournalRow row) {
        if (meanCost == 0 || row.id() >= costs.length) {
            return 1;
        }
        return IDLE_WEIGHT + (1 - IDLE_WEIGHT) * costs[row.id()] / meanCost;
    }
}

package quire.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;

/** When messages fall due, and for which partition: a Poisson process that takes no notice of how the cluster is doing. */
final class ArrivalSchedule {
    interface Sink {
        void due(LoadPartition partition, long dueNanos, int count);
    }

    private final List<LoadPartition> partitions;
    private final double[] cumulativeShare;
    private final double totalShare;
    private final int burst;
    private final SplittableRandom random;
    private double meanGapNanos;
    private long nextNanos;
    private long endNanos;
    private double surge = 1;
    private long surgeFromNanos;
    private long surgeUntilNanos;

    /** @param burst how many messages fall due together */
    ArrivalSchedule(List<LoadPartition> partitions, IntToDoubleFunction share, int burst, SplittableRandom random) {
        this.partitions = partitions;
        this.burst = burst;
        this.random = random;
        cumulativeShare = partitions.stream()
                .mapToDouble(partition -> share.applyAsDouble(partition.id))
                .toArray();
        for (int i = 1; i < cumulativeShare.length; i++) {
            cumulativeShare[i] += cumulativeShare[i - 1];
        }
        totalShare = partitions.isEmpty() ? 0 : cumulativeShare[cumulativeShare.length - 1];
    }

    /** @param rate messages a second to all partitions, of which ours get their share */
    void run(double rate, long fromNanos, long untilNanos) {
        endNanos = untilNanos;
        nextNanos = untilNanos;
        if (rate * totalShare > 0) {
            meanGapNanos = 1e9 * burst / (rate * totalShare);
            nextNanos = fromNanos;
            nextNanos += gap();
        }
    }

    /** Multiplies its hot partitions' rate between those times. */
    void surgeIfHot(double factor, long fromNanos, long untilNanos) {
        if (!partitions.isEmpty() && partitions.getFirst().kind == Kind.HOT) {
            surge = factor;
            surgeFromNanos = fromNanos;
            surgeUntilNanos = untilNanos;
        }
    }

    /** Emits what was due by {@code now}, however late that is. */
    void advance(long now, Sink sink) {
        for (; nextNanos - now <= 0 && nextNanos - endNanos < 0; nextNanos += gap()) {
            int found = Arrays.binarySearch(cumulativeShare, random.nextDouble() * totalShare);
            sink.due(partitions.get(found < 0 ? -found - 1 : found), nextNanos, burst);
        }
    }

    private long gap() {
        boolean isSurging = nextNanos - surgeFromNanos >= 0 && nextNanos - surgeUntilNanos < 0;
        return Math.round(random.nextExponential() * meanGapNanos / (isSurging ? surge : 1));
    }
}

package quire.model;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How long something has taken, each time since the node started.
 *
 * @param boundsMicros the longest time that each bucket counts
 * @param counts one for each bucket, and a last for all that took longer
 */
public record Histogram(List<Long> boundsMicros, List<Long> counts, long sumMicros) {
    public long count() {
        return counts.stream().mapToLong(Long::longValue).sum();
    }

    /** The other must have the same bounds. */
    public Histogram plus(Histogram other) {
        return combinedWith(other, 1);
    }

    /** What has been recorded since an earlier snapshot. */
    public Histogram since(Histogram earlier) {
        return combinedWith(earlier, -1);
    }

    private Histogram combinedWith(Histogram other, int sign) {
        return new Histogram(
                boundsMicros,
                IntStream.range(0, counts.size())
                        .mapToObj(bucket -> counts.get(bucket) + sign * other.counts.get(bucket))
                        .toList(),
                sumMicros + sign * other.sumMicros);
    }

    /** As if the times were spread evenly within each bucket. Empty if there are none. */
    public OptionalDouble percentileMicros(double fraction) {
        double rank = fraction * count();
        for (int bucket = 0; bucket < counts.size(); bucket++) {
            long inBucket = counts.get(bucket);
            if (inBucket > 0 && rank <= inBucket) {
                long from = bucket == 0 ? 0 : boundsMicros.get(bucket - 1);
                long to = bucket < boundsMicros.size() ? boundsMicros.get(bucket) : from;
                return OptionalDouble.of(from + (to - from) * rank / inBucket);
            }
            rank -= inBucket;
        }
        return OptionalDouble.empty();
    }

    /** One thread records, with neither a lock nor an allocation. Any may read. */
    public static final class Recorder {
        /** From 0.1 ms to 70 s, six to each power of ten, so that a percentile is never out by more than two thirds. */
        private static final long[] BOUNDS_MICROS = LongStream.of(1, 10, 100, 1_000, 10_000, 100_000)
                .flatMap(scale -> LongStream.of(100, 150, 200, 300, 500, 700).map(step -> step * scale))
                .toArray();

        private static final List<Long> BOUNDS =
                Arrays.stream(BOUNDS_MICROS).boxed().toList();

        private final AtomicLongArray counts = new AtomicLongArray(BOUNDS_MICROS.length + 1);
        private final AtomicLong sumMicros = new AtomicLong();

        public void record(long nanos) {
            long micros = Math.max(0, nanos) / 1000;
            int found = Arrays.binarySearch(BOUNDS_MICROS, micros);
            int bucket = found >= 0 ? found : -found - 1;
            counts.setOpaque(bucket, counts.getPlain(bucket) + 1);
            sumMicros.setOpaque(sumMicros.getPlain() + micros);
        }

        public long sumMicros() {
            return sumMicros.get();
        }

        public Histogram snapshot() {
            return new Histogram(
                    BOUNDS,
                    IntStream.range(0, counts.length()).mapToObj(counts::get).toList(),
                    sumMicros());
        }
    }
}

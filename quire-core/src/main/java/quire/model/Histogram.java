package quire.model;

import java.util.Arrays;
import java.util.List;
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

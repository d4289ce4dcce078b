package quire.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Percentiles in milliseconds, rounded up by at most 1%.
 *
 * @param histogram the compressed HdrHistogram of microseconds, in Base64, so that shards can be merged exactly
 */
public record Latency(long count, double p50, double p90, double p99, double p999, double max, String histogram) {
    public static Histogram newHistogram() {
        return new Histogram(2);
    }

    public static Latency of(Histogram micros) {
        var encoded = ByteBuffer.allocate(micros.getNeededByteBufferCapacity() + 64);
        int size = micros.encodeIntoCompressedByteBuffer(encoded);
        return new Latency(
                micros.getTotalCount(),
                millis(micros, 50),
                millis(micros, 90),
                millis(micros, 99),
                millis(micros, 99.9),
                millis(micros, 100),
                Base64.getEncoder().encodeToString(Arrays.copyOf(encoded.array(), size)));
    }

    public static double millis(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1e3;
    }

    Latency plus(Latency other) {
        Histogram sum = newHistogram();
        sum.add(decode());
        sum.add(other.decode());
        return of(sum);
    }

    private Histogram decode() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
        } catch (DataFormatException damaged) {
            throw new IllegalArgumentException("a report's histogram is damaged", damaged);
        }
    }
}

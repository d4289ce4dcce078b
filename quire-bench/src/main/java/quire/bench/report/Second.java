package quire.bench.report;

import java.util.Locale;

/**
 * One second of a trial. Latencies are of the messages that completed in it.
 *
 * @param second counted from the end of the warm-up, so 0 or less during it
 * @param backlog messages not yet both acknowledged and read
 */
public record Second(
        int second,
        long acknowledged,
        long read,
        long backlog,
        long errors,
        double quietAckP99Ms,
        double quietEndToEndP99Ms,
        double hotEndToEndP99Ms,
        double maxAckMs) {
    /** Percentiles don't add up, so this takes the worse shard's. */
    Second plus(Second other) {
        return new Second(
                second,
                acknowledged + other.acknowledged,
                read + other.read,
                backlog + other.backlog,
                errors + other.errors,
                Math.max(quietAckP99Ms, other.quietAckP99Ms),
                Math.max(quietEndToEndP99Ms, other.quietEndToEndP99Ms),
                Math.max(hotEndToEndP99Ms, other.hotEndToEndP99Ms),
                Math.max(maxAckMs, other.maxAckMs));
    }

    public String line() {
        String counts = String.format(
                Locale.ROOT, "%4d s %,9d acked %,9d read %,8d waiting", second, acknowledged, read, backlog);
        String times = second <= 0
                ? "  warming up"
                : String.format(
                        Locale.ROOT,
                        "  p99 ms: quiet ack %.1f, read %.1f; hot read %.1f  slowest ack %.0f",
                        quietAckP99Ms,
                        quietEndToEndP99Ms,
                        hotEndToEndP99Ms,
                        maxAckMs);
        return counts + times + (errors > 0 ? "  " + errors + " retried" : "");
    }
}

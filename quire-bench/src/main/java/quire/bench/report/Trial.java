package quire.bench.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One rate, held for a while.
 *
 * @param offeredRate what all shards together were asked to send
 * @param completed false if it was cut short, or messages were left unsent or unanswered
 * @param quiet all quiet tenants, those in {@code stock} included
 * @param longestStallMs the longest that any partition had a write waiting
 * @param brokerCores null unless the brokers' CPU time can be seen from here
 */
public record Trial(
        long offeredRate,
        int seconds,
        boolean completed,
        Traffic quiet,
        Traffic hot,
        Traffic stock,
        double longestStallMs,
        Effort generator,
        @Nullable Double brokerCores,
        Map<String, Long> errors,
        List<Second> timeline) {
    public static final double QUIET_ACK_LIMIT_MS = 50;
    public static final double QUIET_READ_LIMIT_MS = 100;
    public static final double HOT_READ_LIMIT_MS = 1_000;

    /** Whether this rate counts as sustained. */
    @JsonProperty
    public boolean withinLimits() {
        return completed
                && quiet.ackMs().p99() < QUIET_ACK_LIMIT_MS
                && quiet.endToEndMs().p99() < QUIET_READ_LIMIT_MS
                && hot.endToEndMs().p99() < HOT_READ_LIMIT_MS;
    }

    @JsonProperty
    public long acknowledgedRate() {
        return quiet.acknowledgedRate() + hot.acknowledgedRate();
    }

    @JsonProperty
    public long requestRate() {
        return quiet.produceRequestRate()
                + quiet.fetchRequestRate()
                + hot.produceRequestRate()
                + hot.fetchRequestRate();
    }

    @JsonProperty
    public @Nullable Long ratePerCore() {
        return brokerCores == null || brokerCores <= 0 ? null : Math.round(acknowledgedRate() / brokerCores);
    }

    Trial plus(Trial other) {
        Map<String, Long> allErrors = new TreeMap<>(errors);
        other.errors.forEach((error, count) -> allErrors.merge(error, count, Long::sum));
        Map<Integer, Second> allSeconds = new TreeMap<>();
        Stream.concat(timeline.stream(), other.timeline.stream())
                .forEach(second -> allSeconds.merge(second.second(), second, Second::plus));
        return new Trial(
                offeredRate,
                seconds,
                completed && other.completed,
                quiet.plus(other.quiet),
                hot.plus(other.hot),
                stock.plus(other.stock),
                Math.max(longestStallMs, other.longestStallMs),
                generator.plus(other.generator),
                brokerCores,
                allErrors,
                List.copyOf(allSeconds.values()));
    }

    public String summary() {
        return String.format(
                        Locale.ROOT,
                        "offered %d, acked %d msgs/s in %d req/s, %s limits; p99 ms: quiet ack %.1f, quiet read %.1f, hot read %.1f; stall %.0f ms",
                        offeredRate,
                        acknowledgedRate(),
                        requestRate(),
                        withinLimits() ? "within" : "OVER",
                        quiet.ackMs().p99(),
                        quiet.endToEndMs().p99(),
                        hot.endToEndMs().p99(),
                        longestStallMs)
                + (brokerCores == null ? "" : String.format(Locale.ROOT, "; brokers %.1f cores", brokerCores))
                + String.format(Locale.ROOT, "; generator %.1f cores", generator.cores())
                + (generator.bottleneck() ? " and THE BOTTLENECK" : "");
    }
}

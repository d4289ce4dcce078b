package quire.bench.report;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a side load did.
 *
 * @param waitMs how long each of its operations took, retries included
 * @param violations broken promises, such as a committed offset that went backwards
 */
public record SideResult(Latency waitMs, Map<String, Long> counts, long violations) {
    SideResult plus(SideResult other) {
        Map<String, Long> sum = new TreeMap<>(counts);
        other.counts.forEach((name, count) -> sum.merge(name, count, Long::sum));
        return new SideResult(waitMs.plus(other.waitMs), sum, violations + other.violations);
    }

    String summary() {
        return String.format(
                        Locale.ROOT,
                        "%d done, p99 %.1f ms, longest %.0f ms",
                        waitMs.count(),
                        waitMs.p99(),
                        waitMs.max())
                + (violations > 0 ? ", " + violations + " VIOLATIONS" : "");
    }
}

package quire.bench.report;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run found.
 *
 * @param options the command line's options, defaults included
 * @param sustainedRate what the search found, 0 if no rate held, or null if the rate was fixed
 * @param result the trial at the fixed rate, or at the sustained rate, or else the search's last
 * @param search every other trial, in order
 * @param quietLeaders over the tenants that were never hot, and use the generator's own client
 * @param sideLoads the figures of what ran beside the workload, by name
 */
public record BenchReport(
        Map<String, String> options,
        List<String> shards,
        Setup setup,
        @Nullable Long sustainedRate,
        Trial result,
        Verdict verdict,
        LeaderCount quietLeaders,
        Map<String, SideResult> sideLoads,
        List<Trial> search) {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /**
     * @param createSeconds until the last CreateTopics was answered
     * @param readySeconds until every partition's leader had answered too
     * @param touchAllSeconds to write and read back every partition, or 0 if that wasn't asked for
     */
    public record Setup(
            int nodes,
            int partitions,
            int topicsCreated,
            int connections,
            double createSeconds,
            double readySeconds,
            double touchAllSeconds) {
        Setup plus(Setup other) {
            return new Setup(
                    nodes,
                    partitions + other.partitions,
                    topicsCreated + other.topicsCreated,
                    connections + other.connections,
                    Math.max(createSeconds, other.createSeconds),
                    Math.max(readySeconds, other.readySeconds),
                    Math.max(touchAllSeconds, other.touchAllSeconds));
        }
    }

    /** Whether nothing was found wrong. Being slow is not wrong. */
    public boolean clean() {
        return verdict.clean() && sideLoads.values().stream().allMatch(side -> side.violations() == 0);
    }

    /** Joins the reports of two shards of one run. */
    public BenchReport plus(BenchReport other) {
        Map<String, SideResult> sides = new TreeMap<>(sideLoads);
        other.sideLoads.forEach((name, side) -> sides.merge(name, side, SideResult::plus));
        return new BenchReport(
                options,
                Stream.concat(shards.stream(), other.shards.stream()).toList(),
                setup.plus(other.setup),
                null,
                result.plus(other.result),
                verdict.plus(other.verdict),
                quietLeaders.plus(other.quietLeaders),
                sides,
                List.of());
    }

    public String summary() {
        var line = new StringBuilder(setup.partitions + " partitions: ");
        if (sustainedRate != null) {
            line.append("sustained ").append(sustainedRate).append(" msgs/s; ");
        }
        line.append(result.summary());
        if (quietLeaders.tenants() > 0) {
            line.append(String.format(Locale.ROOT, "; %.2f leaders per quiet tenant", quietLeaders.mean()));
        }
        sideLoads.forEach(
                (name, side) -> line.append("; ").append(name).append(": ").append(side.summary()));
        return line.append("; ").append(verdict.summary()).toString();
    }

    public String toJson() throws IOException {
        return JSON.writeValueAsString(this);
    }

    public static BenchReport fromJson(String json) throws IOException {
        return JSON.readValue(json, BenchReport.class);
    }
}

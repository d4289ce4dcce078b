package quire.bench;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import quire.bench.load.Layout;
import quire.bench.load.Workload;
import quire.bench.side.SideOptions;
import quire.input.Converters;

/** What to run. Later figures are compared with earlier ones, so options are added but never changed. */
@Command
public final class BenchOptions {
    @Mixin
    final Workload workload = new Workload();

    @Option(
            names = "--rate",
            paramLabel = "MSGS/S",
            description = "Hold this rate, over all shards. Without it, search for the sustained rate.")
    @Nullable
    Long rate;

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "How long a rate is held and measured.")
    Duration duration = Duration.ofSeconds(60);

    @Option(
            names = "--warmup",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Load before measuring starts.")
    Duration warmup = Duration.ofSeconds(10);

    @Option(
            names = "--ramp",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Begin the warm-up by raising the rate evenly, for this long.")
    Duration ramp = Duration.ZERO;

    @Option(
            names = "--stop-file",
            paramLabel = "FILE",
            description = "With --rate: end early, and verify as usual, once this file exists.")
    @Nullable
    Path stopFile;

    @Option(names = "--start-rate", paramLabel = "MSGS/S", description = "Where the search begins.")
    long startRate = 10_000;

    @Option(
            names = "--growth",
            paramLabel = "FACTOR",
            description = "How fast the search climbs. Small steps take longer, but never swamp the cluster.")
    double growth = 2;

    @Option(
            names = "--probe",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "How long the search tries each rate.")
    Duration probe = Duration.ofSeconds(5);

    /**
     * Shows that every partition works, and leaves none unwritten. It is off because it lengthens the set-up: 13.1 s
     * for 150,000 partitions on 30 nodes. Use it when the cost of written partitions matters. See journal/experiments/baseline.md.
     */
    @Option(names = "--touch-all", description = "First write and read back every partition.")
    boolean touchAll;

    @Option(
            names = "--start-at",
            paramLabel = "UNIX-SECONDS",
            description = "When the warm-up begins. Give all shards the same.")
    @Nullable
    Long startAt;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            converter = Converters.Time.class,
            description = "Give up on set-up, or on outstanding messages, after this long without progress.")
    Duration patience = Duration.ofSeconds(90);

    @Option(
            names = "--broker-pids",
            paramLabel = "PID",
            split = ",",
            description =
                    "Count these processes' CPU as the brokers'. Otherwise, for a cluster on loopback, all but our own is counted.")
    List<Long> brokerPids = new ArrayList<>();

    @Mixin
    final SideOptions sideLoads = new SideOptions();

    /** Reads options as the command line does, for programs that run a benchmark. */
    public static BenchOptions parse(String... arguments) {
        return CommandLine.populateCommand(new BenchOptions(), arguments);
    }

    void validate() {
        Workload.require(ramp.compareTo(warmup) <= 0, "--ramp must fit in --warmup");
        workload.validate();
        sideLoads.validate();
        Workload.require(
                rate != null || !sideLoads.needFixedRate(), "side loads such as --groups and --neighbour need --rate");
        Workload.require(rate == null || rate >= 0, "--rate can't be negative");
        Workload.require(
                rate != null || (workload.shardCount() == 1 && startAt == null),
                "--shard and --start-at need --rate, since shards can't search together");
        Workload.require(
                duration.toSeconds() > 0 && probe.toSeconds() > 0, "--duration and --probe must be at least 1s");
        Workload.require(startRate > 0, "--start-rate must be positive");
        Workload.require(growth > 1 && growth <= 10, "--growth must be above 1 and at most 10");
        Workload.require(rate != null || workload.hotPeriod == null, "--hot-period needs --rate");
        Workload.require(rate != null || workload.surge == 1, "--surge needs --rate");
        // It refuses a hot set that has too few tenants to move to.
        layout();
    }

    Layout layout() {
        return new Layout(workload, duration);
    }

    Map<String, String> describe() {
        Map<String, String> values = new TreeMap<>();
        // Building a specification reads the fields and changes none.
        for (var option : CommandSpec.forAnnotatedObject(this).options()) {
            Object value = option.getValue();
            if (value != null) {
                values.put(
                        option.longestName().substring(2),
                        value instanceof Duration time ? time.toMillis() + "ms" : value.toString());
            }
        }
        return values;
    }
}
